# A backup failed for one controller's full disk

Found by a model testing the operator's tools. A third of all backups exited with 1.

**Cause.** The client did not retry the code `internal`.

**Fix.** Before the first byte, it makes one attempt for each endpoint.

**Test.** `TestBackupTriesEachControllerAfterAnInternalError`.

**Cost.** None.
