# Replaced disks lost the audit records of discarded writes

**Found by** a model testing the operator's tools. One controller was down during ten writes that a restore then discarded. After the other disks had been replaced one at a time,
the export lacked those records and exited with 0.

**Cause.** A store has a gap only in the log that it follows, and no log has a discarded write. The outdated store therefore counted as a complete source.

**Fix.** Stores compare how far they have followed each earlier epoch, and copy from every one that is further. They do so before they close a gap, and every 2 s.

**Test.** `TestEntriesThatARestoreDiscardsAreCopiedToEveryStore`.

**Cost.** After a restore or recovery, one small call to each other controller every 2 s.
