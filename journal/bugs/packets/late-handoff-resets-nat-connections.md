# A late handoff reset connections through a NAT

**Found by** the fault workloads, which excused it, and by a model reviewing that exemption.

**Cause.** A former host offers its entries for 10 minutes, but a segment without an entry got a new NAT port after 10 s. After 500 ms, a SYN could also take the port of a connection in transit:
the server answered with an ACK, and the guest's RST ended that connection.

**Fix.** Until the first chunk of the handoff, or for 10 minutes, only a SYN gets a NAT port.

**Test.** `TestSegmentGetsNoOtherNATPortWhileItsEntryMayArrive`.

**Undone.** The first version also dropped the RST of such a handshake, and gave the repeated SYN another port. After a move from a dead host, the server then kept the dead guest's connections, and an independent
tester's pool regained only 323 of 700. A [later version](nat-port-without-its-entry.md) bounds the attempts.

**Cost.** A connection whose entry is lost in a move times out instead of being reset.

**Open.** A restart of the new host's agent shortens the wait to 10 s. The checker's exemption for moves near faults is unchanged.
