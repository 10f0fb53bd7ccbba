# A stale entry claimed the next connection with its ports

**Found by** independent testers. After a backend's tag was removed and added, its agent had crashed, or it had drained, it took 2 to 20% of the public connections of another backend, which then hung or were reset.
A former backend's FIN moved a client's pin. A port with a new public address kept using its NAT for each source port that a closed connection had had.
The seeded test found a fifth case: a port that moved back used the NAT port of an earlier connection.

**Cause.** An entry was identified by its addresses and ports alone.

**Fix.** [Invariant 1](../../decisions/connection-identity.md).

**Tests.** `TestEntryTakesOnlyTheSegmentsThatAcknowledgeItsBackend`, `TestNewConnectionInheritsNoNATPort`, `TestPortThatReturnsUsesNoFormerEntryBeforeItsHandoff`, and the scenario `stale entries` in test/connections.

**Cost.** A port with outside access or a load balancer that returns from a dead host within 10 minutes waits 500 ms with all its packets.
