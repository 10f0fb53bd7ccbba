# A restore added audit records of refused writes

**Found by** a model testing the operator's tools. A cut-off leader appended writes and crashed, and their retries were refused. It next started during a restore, and the audit log then listed them.

**Cause.** The [replay of a discarded log](restore-after-crash-loses-audit-records.md) included all entries after the commit index.

**Fix.** A restore carries the latest committed term of each shard that the backup or the prepared controller knows. A log that ends in an earlier term is replayed only to its commit index.
My first version replayed only what each controller knew to be committed. That lost the last acknowledged write's record, because the controller that knew had been prepared.

**What is left.** A restore of an earlier backup on a new machine knows no later term: `TestKnownIssueRestoreThatKnowsNoLaterTermArchivesDiscardedEntries`.

**Test.** `TestRestoreArchivesNoEntryThatALaterTermHasDiscarded`.

**Cost.** About 20 bytes per shard in the manifest and in each hello.
