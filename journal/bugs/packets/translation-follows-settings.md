# A backend's removal broke its direct connections

**Found by** independent testers. Removing a backend's tag hung the connections to its own address that had a port alias. Adding the tag again rewrote the replies of direct connections.
A fault workload had also shown replies that left with the port's own address after a removal.

**Cause.** A host translated by the port's current load balancers, and not at all without one.

**Fix.** [Invariant 2](../../decisions/connection-identity.md). Two smaller mistakes of the NAT were fixed with it:

- A UDP flow that a peer had opened through a router got no NAT port when a NAT replaced that router. It now gets one, and changes its opener when an answer uses it.
- The echo identifier 0, and UDP port 0, meant "keep the port" in a translation, so their replies were dropped.

**Tests.** `TestReplyAfterABackendsRemovalResetsTheGuestsSocket`, which replaces a test that asserted the port's own address; `TestNATCarriesAFlowThatWasOpenedThroughARouter`,
`TestNATRestoresAnIdentifierOrPortOfZero`, and the scenario `changed settings` in test/connections.

**Cost.** One more write to the storage for each connection through a load balancer, and one lookup for each run of a backend's packets.
