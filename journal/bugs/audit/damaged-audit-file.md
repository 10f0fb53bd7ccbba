# A damaged audit file stopped the controller at every start

A model trying public bug reports emptied one table file. Pebble does not mark a wrong file size or a missing file as corruption, and every other error was fatal.

Every error that the operating system did not cause now counts as corruption, as for the Raft log: the store is moved aside and copied from the others. Only a later
format stops the start. `TestStoreWithADamagedFileIsCopiedAgain` damages each file in six ways. The fix costs nothing.

At first the test only truncated, replaced and removed files. A model testing the fix changed one byte, and the new read-only open panicked in Pebble's default handler.
