# Suspensions stopped forwarding beside healthy gateways

**Found by** independent testers, in eight scenarios. One pause of 4 s made every server that had started from a peer drop all packets. Gateways that could not finish their return emptied the hosts' pools.
A host that was cut off never used a gateway that had been silent before, and no server could restart from it.

**Cause.** A suspension took a working gateway from the hosts and from starting servers, and only a quorum of every shard and a frontend could give it back.

**Fix.** [Suspension is deleted](../../decisions/no-gateway-suspension.md). One from release 5 ends by itself.

**Tests.** `TestCutOffHostsUseAGatewayThatWasSilentBefore`, `TestSilentGatewayLeavesTheListUnchanged`, `TestSuspensionByThePreviousReleaseKeepsWaitsTrueAndEnds`.

**Cost.** While a gateway is silent or slow, a wait needs it or every host's report, so a dead host then blocks its tenants' waits. No format changes.
