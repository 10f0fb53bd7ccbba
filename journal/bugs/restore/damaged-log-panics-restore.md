# A damaged log made `cluster restore` crash

**Found by** a model reviewing the code, after the same mistake in the audit store.

**Cause.** The log of a `--revocations-from` directory was opened with Pebble's default listener, which ends the process on a checksum error.

**Fix.** The command returns the error, with the directory's name.

**Test.** `TestReadLogReturnsAnErrorForADamagedTable`.

**Cost.** None.
