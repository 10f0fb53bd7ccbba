# A recovery left ports on a deleted host

**Found by** a model testing the operator's tools. `cluster recover --backup` took tenant shards from a backup, and shard 0, in which their host had been deleted, from a survivor.

**Cause.** A recovery chooses each shard's log alone. A survivor whose shard 0 is older than its tenant shards has the same effect.

**Fix.** In a new epoch, a replica answers nothing until it has checked that each port's host exists. It unbinds the others with ordinary writes, which have audit records.
Bringing the host back fenced was the alternative. Its name and address may have been reused, its record may be in no shard at all, and it would need a new kind of log entry.

**Test.** `TestRecoveryUnbindsPortsOfDeletedHosts`.

**Cost.** After a restore or recovery, each start of a controller reads its ports once more.
