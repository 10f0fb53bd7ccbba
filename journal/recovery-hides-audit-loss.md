# A recovery reported no loss of audit records

**Found by** a model reviewing the code. After `cluster recover` had lost writes, the export lacked their records and exited with 0.

**Cause.** A store knows its gaps only up to the end of its log. The survivors' stores had followed theirs to the end, and nothing says how much further the lost controllers were.

**Fix.** Every recovery puts its time into the epoch's payload and the [ledger](restore-invents-revocations.md). Each store then reports that records before it may be missing.

**Test.** `TestRecoveryReportsTheLossOfAuditRecords`.

**Cost.** After a recovery, an export needs `--since` to exit with 0, also if nothing was lost.
