# A wait confirmed a version of a tenant that a restore had discarded

**Found** by a model reviewing the code. A tenant was created after a backup. After the restore, a wait for its ID and version said `in_force`.

**Cause.** An ID below the shard's counter that names nothing counts as deleted, and a deleted tenant's versions are in force once its hosts have dropped it. A
restore raises the counter above the discarded IDs.

**Fix.** An epoch raises IDs and versions to its own number. If the tenant is absent and both its ID and the version are below the epoch, the wait answers
`not_found`. That also covers a discarded version of a tenant that was in the backup and was deleted later, whose record of gaps is gone. Tombstones would tell
deleted from discarded, but grow without bound.

**Test.** `TestWaitRefusesVersionOfDiscardedTenant`.

**Cost.** After a restore, a wait for a deletion from before the backup also answers `not_found`.
