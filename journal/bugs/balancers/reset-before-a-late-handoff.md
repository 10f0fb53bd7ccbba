# A public connection was reset before its backend's late handoff

**Found by** `load-balancers-public.yaml`, with seed 583564733. A backend moved away from a host that had no session. Five seconds later, the segments of its connection reached another backend, which a real guest answers with a reset.

**Cause.** The former host learns of a move only through its session, so it sent the entries 6.4 s late. The new host forbade a reset for a fixed 5 s.

**Fix.** A port that has arrived as a backend forbids it until the former host has started its handoff, or for the 10 minutes in which that host keeps the entries. Connections through a NAT already follow that rule.

**Test.** `TestMovedBackendAllowsNoResetWhileItsFormerHostOwesTheHandoff`.

**Cost.** After a backend's move from a dead host, its load balancers drop unknown segments without a pin for 10 minutes. Outside clients of ended connections then time out instead of getting a reset.

**What remains.** The segments are still lost until the handoff, so the checker's exemption for a move during a fault stays. A second move or an agent's restart within the outage ends the protection after 5 s.
Sending the final attempt to the backend that awaits its handoff would end both the loss and the cost, but a gateway does not know which one that is.
