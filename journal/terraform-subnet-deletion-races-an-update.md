# Terraform deleted a subnet just before a port left it

**Found by** `TestPortLeavesAReplacedSubnetInPlace`, which failed by chance with `ports still use 1 of the subnet's addresses`, after the replaced ports were deleted.

**Cause.** Terraform does not order a subnet's deletion after the update of a port that does not refer to it.

**Fix.** The provider retries the deletion of a subnet that is in use for 5 s. An update that starts later, as with `-parallelism=1`, still fails it.

**Test.** `TestSubnetDeletionOutlastsAConcurrentPortUpdate`.

That fix was incomplete, and the first test failed again. The dry run of the replacement was refused for its deletion. A second one, of the deletion alone, passed because the port had left
in between, so the provider blamed the creation. It now reads the operation from the first refusal (`TestDryRunOfASubnetsReplacementIgnoresAPortThatIsLeaving`).

**Cost.** The deletion of a subnet that stays in use fails 5 s later.
