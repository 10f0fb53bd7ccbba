# A recovery on an emptied survivor preferred an old backup

**Found by** a model testing the fixes of recoveries. A survivor had adopted the current epoch, but had no logs yet. `cluster recover --backup` on it, with a backup of the
epoch before, lost 24 of 24 ports that the other survivor held.

**Cause.** The command took the current epoch from the empty logs. So it kept the backup's terms, which were higher than those of the later epoch.

**Fix.** It also uses what the manifest knows. And each epoch starts with a term from its own time, above those of earlier histories.

**Test.** `TestBackupOfADiscardedHistoryDoesNotOutrankASurvivor`.

**Cost.** None.
