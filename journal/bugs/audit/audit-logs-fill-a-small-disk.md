# The audit store's write-ahead logs filled a small disk

**Found by** a model testing the audit store, once, on a 100 MB disk. Another reproduced it on a tmpfs of that size, with three controllers and writes of 130 kB.

| Fault | Result |
|---|---|
| Another file fills the disk, three times | The controller keeps running, and the store resumes within seconds after the file's deletion. The export is complete. |
| Nothing else is on the disk | The controller keeps running, but the store fails within 220 writes and never resumes. The export fails. |

**Cause.** Pebble keeps up to five write-ahead logs, of 18 MB each with a memtable of 16 MiB. They left 10 MB for tables, although the store's limit was a quarter of the disk. Opening the store needs space for a table.

**Fix.** The memtable is a sixteenth of that limit, between 1 and 16 MiB. Disks from 1 GiB are unaffected.

**Test.** `TestWriteAheadLogsStayBelowTheSizeLimitOfASmallDisk`.

**Cost.** More flushes on a disk below 1 GiB. The Raft log's own files still fill 100 MB under such writes, and that controller then stops serving until it has space.
