# A restore added audit records of refused writes

**Found by** a model testing the operator's tools. A cut-off leader appended writes and crashed, and their retries were refused. It next started during a restore, and the audit log then listed them.

**Cause.** The [replay of a discarded log](restore-after-crash-loses-audit-records.md) included all entries after the commit index.

**Fix.** A restore carries the latest committed term of each shard that the backup or the prepared controller knows. A log that ends in an earlier term is replayed only to its commit index.
My first version replayed only what each controller knew to be committed. That lost the last acknowledged write's record, because the controller that knew had been prepared.

**Second fix.** A restore of an earlier backup on a new machine knows no later term. Each member now adds the committed terms of its replaced logs to its hellos. One that has already
replayed a log of an earlier term deletes the records after its commit index again, before the epoch starts, and copies those that were saved from the others.

I rejected skipping the end of a leader's own log, because a follower can acknowledge a write before the leader has saved its commit index.

**What is left.** If no member with the later term returns, the disks are the same as after a crash just after those writes were acknowledged, so their records stay.
They also stay if the member restarts between its replay and the first such hello, because the keys of those records are only in memory:
`TestKnownIssueDeposedLeaderThatRestartsDuringARestoreKeepsDiscardedEntries`.

**Tests.** `TestRestoreArchivesNoEntryThatALaterTermHasDiscarded`, `TestArchivedEntriesAreRetractedOnceAMemberShowsALaterTerm` and `TestRetractionDeletesOnlyEntriesThatWereNeverKnownToBeCommitted`.

**Cost.** About 20 bytes per shard in the manifest and in each hello.
