# A public connection was reset before its backend's late handoff

**Found by** `load-balancers-public.yaml`, with seed 583564733. A backend moved away from a host that had no session. Five seconds later, the segments of its connection reached another backend, which a real guest answers with a reset.

**Cause.** The former host learns of a move only through its session, so it sent the entries 6.4 s late. The new host forbade a reset for a fixed 5 s.

**Fix.** A port that has arrived as a backend forbids it until the former host has started its handoff, or for the 10 minutes in which that host keeps the entries. Connections through a NAT already follow that rule.

The first version also dropped the final attempt at that backend itself. An independent tester moved a backend from a dead host with its sockets, and all its connections stalled, which release 5 had restored.
After the first 5 s, that backend now takes a final attempt as before.

**Test.** `TestMovedBackendAllowsNoResetWhileItsFormerHostOwesTheHandoff`.

**Cost.** After a backend's move from a dead host, its load balancers drop unknown segments without a pin for 10 minutes, unless their first choice is that backend. Outside clients of ended connections then time out instead of getting a reset.

**What remains.** The segments of a connection with another first choice are still lost until the handoff, so the checker's exemption for a move during a fault stays. A second move or an agent's restart within the outage ends the protection after 5 s.
If two backends await a handoff, one can reset a connection of the other. Sending every final attempt to the backend that awaits its handoff would end both the loss and the cost, but a gateway does not know which one that is.
