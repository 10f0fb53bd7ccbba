# A backup had a port on a host that it lacked

**Found by** a model trying public bug reports. A host was emptied and deleted during a slow download. After the restore, its former port had no host and was `in_force`.

**Cause.** Each shard was captured when the client had read the one before, and shard 0 last. That order covers new hosts, but not deleted ones.

**Fix.** All tenant shards are captured at once in memory, also on other controllers, and then shard 0. If a host was deleted in those milliseconds and a captured port is on it, the capture is [repeated](../../decisions/backup-reference-check.md).
A port's host is the only reference between shards that must resolve. Stopping all shards for an exact instant would have paused writes.
A restore of an older backup [unbinds such ports](recover-leaves-ports-on-deleted-host.md).

Tenant shards are captured milliseconds apart, so of two writes to different tenants *during* the capture, a backup may have only the later one. No promise can observe that.
A write, a read and a version concern one tenant, no state of a tenant shard refers to another, and a restore may discard any write that was not acknowledged before the backup.
The result is the state of a run in which the missing writes were never sent, except that a token may name a tenant that it lacks, as after that tenant's deletion.

My first version no longer tried another replica if one could not write its captured shard, which a model reviewing it noticed. The backup now starts again without that member.

**Tests.** `TestBackupCapturesShardsAgainOnlyAfterADanglingReference`, `TestBackupUsesAnotherReplicaIfOneCannotStageItsShard`.

**Cost.** The controller needs disk space for the whole backup instead of one shard, and the download starts after all shards are encoded.
