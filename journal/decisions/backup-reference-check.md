# A backup checks its references instead of avoiding deletions

**Problem.** A backup captures the tenant shards and then shard 0, and started again if any host was deleted in between. With round trips of 20 ms
and 16 parallel deletions, each of its 10 attempts overlapped one, and the backup failed. Hardly any of those deletions mattered:
a host is empty when it is deleted, so a captured port can be on it only if that port also left during the capture.

**Options.**

- Never repeat, and let the restore unbind such ports. The backup would hold a state that the cluster never had.
- Also capture shard 0 first, and use that capture if no host was enrolled meanwhile. A fleet that enrolls and deletes hosts at once would still starve it.
- Block deletions during a capture. That needs a lock in the log, which the previous release would ignore.
- Have each replica list the hosts of its ports at the capture. It is the cheapest exact check, but replicas of the previous release cannot answer it.
- After an overlap, load the staged snapshots and look for a port on a deleted host. This was chosen: it is exact, needs no new message, and shares its check with the repair after a restore.

**Cost.** A backup that overlaps a deletion decodes each shard once more, and holds shard 0 and one tenant shard in memory meanwhile. Other backups cost what they did.

**Tests.** `TestBackupSucceedsWhileEmptyHostsAreEnrolledAndDeleted`, `TestOnlyAPortOnADeletedHostIsADanglingReference`, `TestBackupCapturesShardsAgainOnlyAfterADanglingReference`.
