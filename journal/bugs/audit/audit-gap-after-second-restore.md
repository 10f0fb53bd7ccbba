# The export hid a gap after a second restore

A model testing the operator's tools lost all disks, and restored an older and then a newer backup. The export exited with 0 and lacked the ten writes between them.
Positions were ordered by epoch first, so a store that had reached the first restore's epoch seemed to have all of the epoch before it.

Each store now records where it left every epoch. A snapshot beyond that opens a gap, and a peer counts as a source only up to there. A loss is reported up to the time
of the restore, since the records of the discarded writes are gone too.

The tests are `TestRestoreOfANewerBackupReportsItsMissingEntries`, `TestRestoreOfANewerBackupFindsItsEntriesInAnEarlierEpoch` and
`TestLossIncludesTheEntriesThatARestoreDiscards`. The cost is one position per shard and epoch.
