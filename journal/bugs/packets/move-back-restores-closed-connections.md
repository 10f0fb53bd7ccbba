# A former host restored closed TCP connections

**Found by** a model reviewing the code. A port moves, its connection closes, and the entry expires after 2 minutes. If the port returned within 10 minutes, or the former host's agent
restarted, the connection was established again for 5 days, and its server could send to the client's port.

**Cause.** The former host keeps its table for an abandoned move. A later handoff only added entries, and an empty one was not sent. A restart repeated a completed handoff.

**Fix.** Entries that the next host has acknowledged stay only in memory. If the port returns, they serve until a handoff arrives, which replaces them. A host that has imported entries
sends a handoff even without any. If that host is dead, nobody knows that the connection has ended, and the entries stay. They also stay if it has restarted and has no entry of the port.

**Tests.** `TestFormerHostRestoresNoClosedConnection`, `TestConnectionOfAnAbandonedMoveSurvivesARestart`.

**Rejected.** Deleting the table at the acknowledgement loses the connections of two ports that move together to a host that then dies.

**Cost.** That case loses them if the former host has restarted too. A host that dies in the middle of its handoff takes the unsent entries along, as in any other move.
