# A refused restore still discarded the idle shards

**Found by** a model testing [the fix for an abandoned restore](restore-under-a-new-name.md), on ten controllers. Only the replicas of the written shard refused. The other five moved their logs aside,
so the advised recovery needed the backup for their shards.

**Cause.** Each member decides from its own logs. Shard 0, which all have, got a command only every 10 s.

**Fix.** With more than five controllers, one that had a quorum after the preparation refuses whatever its logs hold, and each start puts a state report into shard 0, which remains after a restart.
My first version refused on every controller that was not stopped. A model testing it found that one suspended machine then blocked the restore.
Undoing an adoption would cover more, but would have to move logs and audit records back.

**Tests.** `TestRunningMemberWithoutTheWrittenShardKeepsItsLogs`, `TestRunningMemberWithoutAQuorumAdoptsARestore`, `TestControllerOfALargeClusterReportsItsStateAtItsStart`.

**Cost.** In such a cluster, a quorum that was not stopped for a restore needs an operator, also if nothing was written.
