# A backend lost a connection whose SYN-ACK preceded a late handoff

**Found by** seed 450 of `TestBalancerHistories` at a7ae111b. Later commits changed that seed's history, and so hid the bug.

**How it showed.** A passthrough or routed backend got a SYN and moved. It sent its SYN-ACK on the new host, over 500 ms before the entry arrived. The client's acknowledgement without a pin then went to another backend, which reset it.

**Cause.** A SYN-ACK makes no entry, so no host recorded its sequence number. `OwnsPacket` needs that number to tell a half-open connection from one that a retransmitted SYN has opened at another backend.

**Fix.** While entries may be in transit, a backend's SYN-ACK from a forwarded address makes a guessed entry, as any later segment would. The handoff merges with it, and it survives a restart or a further move.
A translating backend needs none: the client does not accept a SYN-ACK without its translation.

**Test.** `TestBackendOwnsTheAcknowledgementOfASYNACKThatPrecededALateHandoff`. With only this fix on a7ae111b, seed 450 sends the same segment and passes.

**Cost.** An entry one segment earlier, after a move, at a router that sees only one direction.

**Rejected.** Dropping the SYN-ACK would block such a router for 10 minutes after a move from a dead host. Accepting any number would let a backend take its rival's connection.
