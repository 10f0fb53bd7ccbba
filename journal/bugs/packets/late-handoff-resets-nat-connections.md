# A late handoff reset connections through a NAT

**Found by** the fault workloads, which excused it, and by a model reviewing that exemption.

**Cause.** A former host offers its entries for 10 minutes, but a segment without an entry got a new NAT port after 10 s. After 500 ms, a SYN could also take the port of a connection in transit:
the server answered with an ACK, and the guest's RST ended that connection.

**Fix.** Until the first chunk of the handoff, or for 10 minutes, only a SYN gets a NAT port.

**Test.** `TestSegmentGetsNoOtherNATPortWhileItsEntryMayArrive`.

**Undone.** The first version also dropped the RST of such a handshake, and gave the repeated SYN another port. After a move from a dead host, the server then kept the dead guest's connections, and an independent
tester's pool regained only 323 of 700 (`TestMovedPortsHandshakeResetsAStaleConnection`). That fault is the more common one, so the SYN's case stays open (`TestKnownIssueSYNTakesTheNATPortOfAConnectionWhoseHandoffIsLate`).

**Cost.** A connection whose entry is lost in a move times out instead of being reset.

**Open.** A restart of the new host's agent shortens the wait to 10 s. A lost entry's port number could be computed again if the first choice were a hash of the connection
(`TestKnownIssueNATConnectionLosesItsPortWithItsEntry`). That was not built: a connection that had collided would send on the port of the one that it had collided with, and take its mapping.
The checker's exemption for moves near faults is unchanged.
