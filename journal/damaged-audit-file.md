# A damaged audit file stopped the controller at every start

A model trying public bug reports emptied one table file. Pebble does not mark a wrong file size or a missing file as corruption, and every other error was fatal.

Every error that the operating system did not cause now counts as corruption, as for the Raft log: the store is moved aside and copied from the others. Only a later
format stops the start. `TestStoreWithADamagedFileIsCopiedAgain` damages each file in four ways; eleven of those cases failed before. The fix costs nothing.
