# A restore hid the loss of later audit records

**Found by** a model testing the operator's tools. Ten writes after a backup were held by three controllers, of which two lost their disks and one was restored. The export lacked them and exited with 0.

**Cause.** An outdated store closed the others' gaps, which end at the backup. No gap covers the writes that a restore discards.

**Fix.** Each store records the epoch in which it first served. Once per epoch the controllers count the new stores. If those are a quorum, records from before the restore are reported as possibly missing.
Stores also record the number of controllers, so those that a restore drops count as lost (`TestRestoreIntoASmallerClusterReportsALoss`).

**Rejected.** Copying the store from `--revocations-from` could delay a restore by 64 GiB, and does not help if that directory was behind too.

**Test.** `TestRestoreReportsALossIfAQuorumOfStoresIsNew`.

**Cost.** After such a restore an export needs `--since`, also if a surviving store had every record.
