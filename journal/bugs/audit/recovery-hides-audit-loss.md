# A recovery reported no loss of audit records

**Found by** a model reviewing the code. After `cluster recover` had lost writes, the export lacked their records and exited with 0.

**Cause.** A store knows its gaps only up to the end of its log. The survivors' stores had followed theirs to the end, and nothing says how much further the lost controllers were.

**Fix.** Every recovery puts its time into the epoch's payload and the [ledger](../restore/restore-invents-revocations.md). Each store then reports that records before it may be missing.

**Test.** `TestRecoveryReportsTheLossOfAuditRecords`.

**Cost.** After a recovery, an export needs `--since` to exit with 0, also if nothing was lost.

**Why that cost cannot be removed.** A recovery follows the loss or rollback of a quorum. Take two runs with the same survivors. In one, the lost controllers were idle. In the other, they acknowledged one more write
just before they failed, and no survivor, frontend or gateway received it; an acknowledgement waits for none of those. Every remaining disk is the same in both runs, so the export must give the same answer, and in the second run
exit code 0 would break the promise that it fails if records may be missing. A directory in `--revocations-from` proves nothing either, because it may be an old copy. a2b6ac0 exited with 0 in both runs.

I considered reporting a loss only if a frontend or gateway knows a later index than the survivors. That hides exactly the last writes before a failure under load.

**Checked** by a model that did not write the argument. It holds also if every member survives: their disks may all be old images, with or without the credentials directories.
`TestKnownIssueAuditExportFailsAfterARecoveryThatLostNothing` shows the cost.
