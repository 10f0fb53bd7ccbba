# A restore discarded writes that were made after it

**Found by** a model testing the operator's tools. The prepared controller did not vote in shard 0, and started 6 s after the other five. They served the old epoch meanwhile,
and a revocation and an enrollment were lost.

**Cause.** Only the prepared directory knows the new epoch, and a cold start waited only for voters.

**Fix.** If no member that answers has kept running, shard 0 waits for all members. `cluster confirm` overrides that.
Allowing a restore only on a voter was the alternative, but a backup does not know the current voters.

**Test.** `TestVotersWaitForALearnerThatMayHaveARestore`.

**Cost.** With more than five controllers, one that stays down after all have stopped now delays every shard until the confirmation. Before, it blocked only its own shards.
That cannot be avoided safely: to the others, a dead member and a prepared one that starts late are both silent. If they served, they would have to
[refuse the restore later](restore-under-a-new-name.md), and the operator would lose either it or acknowledged writes. A restart in which every member returns needs no operator.
