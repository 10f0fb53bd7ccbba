# Audit records overwrote each other after a restore

A model testing the operator's tools found records of a fence and a revocation gone, with exit code 0. Shard 0's records are keyed by hour and log index, and a restore repeats indexes.

| Option | Assessment |
|---|---|
| Add the epoch to the version | Controllers of two releases would record one change twice, so it would have to wait for finalization. |
| Add the time to every key | a2b6ac0 refuses page tokens of that length. |
| Add the time only to the older of two colliding records | Chosen. Existing stores need no migration. |

The first version moved the newer record. A rollback to a2b6ac0 then replayed it over the older one, and lost 24 of 70 records. That release still lists only one record per key.

The test is `TestRepeatedLogIndexOverwritesNoEntry`. Each record of shard 0 costs one read. Records with one key stay on one page, which can exceed a `page_size` below their number.
