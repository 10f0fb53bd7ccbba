# Terraform deleted a subnet just before a port left it

**Found by** `TestPortLeavesAReplacedSubnetInPlace`, which failed by chance with `ports still use 1 of the subnet's addresses`, after the replaced ports were deleted.

**Cause.** Terraform does not order a subnet's deletion or update after the update of a port that does not refer to it. If the port did refer to it, its update comes after the deletion.

**Fix.** The provider retries a subnet's deletion or new prefix for up to `wait_timeout` while the subnet is in use.

**Test.** `TestSubnetChangeOutlastsAConcurrentPortUpdate`.

**Mistakes.**

- The first fix retried only the deletion, for 5 s. A model fixing the provider showed that it failed with 400 ports, and that a new prefix failed in three of three runs. a2b6ac0 fails in the same ways. A next hop's deletion is not affected, because a route does not prevent it.
- The first test also failed again. The dry run of the replacement was refused for its deletion. A second one, of the deletion alone, passed because the port had left
  in between, so the provider blamed the creation. It now reads the operation from the first refusal (`TestDryRunOfASubnetsReplacementIgnoresAPortThatIsLeaving`).

**Open.** No wait helps if the update cannot start before the deletion ends: with `-parallelism=1`, where a second apply succeeds, or after a former dependency, where it takes `-target` (`TestKnownIssueSubnetIsDeletedBeforeAnUpdateMovesItsPort`). Two designs were rejected without being built:

- The deletion could make the port's planned update itself. That would change a running VM's address before the resources in its `depends_on` are ready.
- The deletion could report success, and leave the write to the update. If the update then fails, the subnet exists and is in no state.

**Cost.** The deletion or new prefix of a subnet that stays in use fails `wait_timeout` later, 30 s by default.
