# A failing backup took twice its timeout

**Found by** a model testing the clients. With two of three controllers paused, `cluster backup` failed after 22 s, although its timeout was 10 s.

**Cause.** If the last attempt outlasts the timeout, [a further call starts](backup-waits-for-one-controller.md). That call retried for a timeout of its own.

**Fix.** All calls share one deadline, after which each makes a single attempt. The slowest of 30 commands now takes 11 s. An attempt on a controller that answers pings is still not
canceled, because a large backup takes longer than any timeout. The command's help says so.

**Test.** `TestFurtherBackupCallsShareTheTimeout`.

**Cost.** None.
