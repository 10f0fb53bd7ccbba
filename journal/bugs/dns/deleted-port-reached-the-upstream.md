# A deleted port still reached the DNS upstream

**Found** by an independent tester. A host lost its frontends, and its guest's port was deleted with `--wait`. The wait succeeded, and all 20 later queries reached the upstream.

**Cause.** A wait clears a silent host whose port has left, because the gateways drop that port's packets. Outside names passed no gateway: the agent judged them by its own copy of the port.

**Fix.** A gateway permits every message to the upstream, with the checks of a packet's source, and only if the port has outside access in the gateway's state.
A retransmission and the repetition over TCP ask again, since a query can be pending for 4 s. The queries stay exempt from egress rules.

A new query type would have been dropped by gateways of release 5, and so would have fixed the order of an upgrade. The question is instead whether 255.255.255.255/32 overlaps a subnet.
Such a gateway answers it and checks the binding. A new one also answers `not_found` instead of `not_internal` to a port without outside access.
An agent of release 5 keeps the bug until it is upgraded.

**Tests.** `TestOutsideQueryLeavesOnlyWithAGatewaysPermission`, `TestEachRetransmissionNeedsAGatewaysPermission`, `TestQueryIsNotSentAgainWithoutPermission`,
`TestOnlyAPortWithOutsideAccessIsPermittedToUseTheUpstream`.

**Cost.** One round trip to a gateway per outside query, and outside names fail while no gateway answers. The port's packets to the outside fail then too.
