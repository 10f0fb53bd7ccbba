# An agent on a full disk restored old connections at each start

[An earlier fix](../../decisions/library-contracts.md) left this open. Connections have since moved to a preallocated file with absolute times, but those in a store of the first release
have only an age, and are erased by the next save. On a full disk, each start imported them as recent.

They are now skipped while the store is read-only. Such a start costs those connections' entries, as a lost disk does.
The test is `TestStartOnAFullDiskRestoresNoConnectionThatItCannotErase`.
