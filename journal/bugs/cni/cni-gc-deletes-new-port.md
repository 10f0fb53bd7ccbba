# CNI `GC` deleted the port of a concurrent `ADD`

Found by a model testing the clients. The container lost its network after a successful `ADD`.

**Cause.** `GC` judged by the agent's status from its own start.

**Fix.** `ADD` locks its port's name from the creation to the attachment. `GC` lists the ports, waits for the lock of each candidate, reads the status again, and deletes by ID.

**Test.** `TestDeletion/GCKeepsAPortAttachedSinceItsStart` and `GCWaitsForAnADDInProgress`.

**Alternatives and mistakes.** A fresh status alone still misses a port that is created but not yet attached.

**Cost.** An empty lock file beside the agent's socket.
