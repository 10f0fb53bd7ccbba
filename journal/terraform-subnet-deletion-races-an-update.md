# Terraform deleted a subnet just before a port left it

**Found by** `TestPortLeavesAReplacedSubnetInPlace`, which failed by chance with `ports still use 1 of the subnet's addresses`, after the replaced ports were deleted.

**Cause.** Terraform does not order a subnet's deletion after the update of a port that does not refer to it.

**Fix.** The provider retries the deletion of a subnet that is in use for 5 s. An update that starts later, as with `-parallelism=1`, still fails it.

**Test.** `TestSubnetDeletionOutlastsAConcurrentPortUpdate`.

**Cost.** The deletion of a subnet that stays in use fails 5 s later.
