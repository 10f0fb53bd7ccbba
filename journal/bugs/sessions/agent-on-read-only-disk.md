# An agent did not start on a read-only file system

**Found by** a model testing the packet path. After a remount as ext4 makes it on an I/O error, the agent exited with "directory is in use", although its saved state was intact.

**Cause.** The read-only fallback still opened the database's lock file for writing.

**Fix.** It needs no lock if the file system is read-only, because no other process can write either.

**Test.** `TestSavedStateIsLoadedFromAReadOnlyFileSystem`.

**Cost.** None was found.
