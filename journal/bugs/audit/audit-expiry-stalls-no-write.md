# The compaction at audit expiry stalls no write

A model reviewing the code noted that the expiry compacts synchronously, which had never been measured, and that the size check had no test.

One run on four shared cores expired one tenant's third of an hour with 600 MB of records. That took 3.2 s. Meanwhile 1,841 appends took at most 0.24 ms, and the syncs that a snapshot needs at most 39 ms.
Writes only append. The sync of each second pauses for that time, and the log covers a crash. Nothing was changed.

`TestRunningStoreShrinksToAQuarterOfItsDisk` now tests the size check.
