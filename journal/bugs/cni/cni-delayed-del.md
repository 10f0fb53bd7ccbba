# A delayed CNI `DEL` deleted the next port

Found by a model testing the clients. The write of a timed-out `DEL` arrived after the container's restart.

**Cause.** It named the port only by name.

**Fix.** Every deletion has `expected_id`, and `ADD` attaches and rolls back the ID that it created. A `DEL` whose read was delayed keeps a port that has been attached since its start.

**Test.** `TestDeletion/DelayedWriteKeepsTheNextPort` and `DELKeepsAPortAttachedSinceItsStart`.

**Later finds.** A model testing this fix showed that the second search for the interface, after a delayed read, matched the next `ADD`'s alias. It now matches only an interface without one (`TestPortSelectsOnlyAnUnmarkedInterface`).

**Cost.** None.
