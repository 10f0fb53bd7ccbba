# A restore revived a host that an earlier release had deleted

**Found by** a model reviewing the code. Releases without the [ledger](restore-invents-revocations.md) keep a deletion only as a request's result. If the host was deleted in a
later epoch than the backup's and that result had expired, the restored host was not fenced.

**Cause.** Absence counted as a deletion only within one epoch, because a restore in between may have discarded the enrollment instead.

**Fix.** The command uses two more kinds of evidence.

- The audit store in each `--revocations-from` directory has the deletion, with the host's ID. It counts only if that directory's registry lacks the host.
- IDs increase, and no two histories issue the same one. If the backup and the directory share a later host, the directory has had the enrollment too.

**What cannot be fixed.** Suppose that the host is newer than every shared one, and no named directory has its audit record. "Restore this backup and delete the host" and
"restore an older backup and make as many other changes" then leave the same registry, ledger and results. Any rule fences a healthy host in one case or revives a deleted one in the other.
`TestKnownIssueRestoreRevivesAHostWhoseDeletionLeftNoRecord` shows it.

**Tests.** `TestRestoreFindsADeletionInTheAuditStore`, `TestRestoreInfersADeletionFromALaterHost`.

**Cost.** The command reads shard 0's audit records, with one seek for each hour of the store. An unreadable store gives a warning.

**Checked** by a model that did not write the argument. It holds for any automatic rule. The command could still refuse, without `--accept-lost-revocations`, when a host of the backup is absent from a
later epoch and nothing explains that. But restoring a newer backup after an older one gives the same state, is far more common, and works in a2b6ac0. A refusal only where the directory's audit store
has a gap or an expiry would spare that sequence. It was not tried.
