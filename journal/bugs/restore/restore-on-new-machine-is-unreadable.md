# A restore on a new machine was unreadable

**Found by** a model testing the operator's tools. The controller exited with "permission denied" after the documented commands.

**Cause.** `cluster restore`, run as root, created the missing `/var/lib/fathom` with mode 0700.

**Fix.** Missing parents get mode 0755. The data directory keeps 0700.

**Test.** `TestRestoreCreatesAParentDirectoryThatOtherUsersCanEnter`.

**Cost.** None.
