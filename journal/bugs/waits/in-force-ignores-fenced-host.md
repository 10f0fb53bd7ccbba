# A fenced host kept forwarding after `in_force`

**Found** by a model testing the packet path. After `host fence`, a deny rule and the deletion of two ports on that host, a wait said `in_force` while the ports
went on exchanging packets by their direct rule.

**Cause.** Waits stop counting a fenced host, because it may be dead. A running agent treated `REASON_FENCED` like any refusal, and kept its slice.

**Fix.** On that refusal, from its session, a new connection or its standby connection, the agent removes every port and saves the empty slice. The refusal
carries the frontend's positions. The host adopts them, so a frontend that has not reached the fence cannot send the slice again, and it ignores a fence of an
epoch that it has left. A wait counts a fenced host until its frontend has ended the session, or has been silent for 5 s. A host that was enrolled after a
restored backup gets the same refusal, so it drops the discarded state too.

A permanent mark on the disk was rejected: the previous release would ignore it, and a second restore can bring such a host back.

A model testing the fix found that a connected agent of a2b6ac0 kept its ports. Its frontend now sends it an empty slice before the refusal. One that connects
only later is refused before it names its release, and keeps them.

**Tests.** `TestFencedHostStopsForwardingAcrossRestarts` with its control `TestOtherRefusalsAndFenceOfEarlierEpochKeepPorts`,
`TestOlderAgentGetsAnEmptySliceBeforeItsFence`, `TestHostEnrolledAfterTheBackupDropsItsPortsAfterTheRestore`.

**Cost.** The VMs of a fenced host lose their network at once.

## A host that reaches no frontend

The same model showed that such a host kept its direct rules, between its own ports and to other fenced hosts. So did one that a restore had discarded. Other
hosts and the gateways already refused its packets, because they have the version that removed its ports.

**Fix.** While a host has direct rules and no current frontend, it asks its two gateways once a second whether it is fenced or deleted. After an answer it leaves
every packet to the gateways, until a frontend says otherwise. It removes no port: any holder of the packet key can forge the answer, and that must cost only the
offload. A wait counts a fenced host for 3 s after the fence, which covers the host's silence timeout and one query. `host fence` returns after that time if the host
may run a port, so a wait that follows it is not delayed.

Sending all traffic through the gateways whenever a host lacks a frontend was rejected, because an outage of the frontends would then overload them.

**Test.** `TestHostWithoutFrontendForwardsForNoDeletedPortAfterItsFence`.

**Cost.** Fencing a host with ports takes 3 s. Without a current frontend, each host with direct rules sends three datagrams a second, which a gateway of a2b6ac0
counts as `misdirected`; no supplied alert uses that reason. No wait knows a discarded host, so that one stops up to a second after its gateways have the restored state.

## Impossible: a host that reaches no server

It must keep forwarding without a time limit, so it can hold no lease. The servers receive from it exactly what they receive from a dead host, which is nothing.
So a wait either counts both for ever, or neither once the operator has said that the host is gone. Only its direct flows are affected, and only with hosts that have no frontend either.
`TestKnownIssueIsolatedHostRunsADeletedPortAfterItsFence` is expected to fail.

A second model checked this argument. It shows that no wait can both end for a dead host and be right for an isolated one. For a discarded host, the controllers do not even know whom to count.

## A host that first reaches a gateway after a key rotation

A model testing the fix found that its queries were no longer authentic, so it kept its direct rules.

**Fix.** While no gateway answers its probes, a host seals the answer itself and adds it to the query. A gateway authenticates neither, and sends that body back if the host is fenced. Keeping retired
keys in the gateways was rejected, because a restarted gateway has none. The answer is half as long as the query and is never a query, so it amplifies nothing and
cannot loop.

**Tests.** `TestHostWithARetiredKeyLearnsOfItsFence`, `TestFenceQueryReturnsNothingButAnAnswer`. The first version added the answer to every query, so that a reader of the
underlay could end any offload in an outage of the frontends. A model reviewing it objected (`TestHostWithAWorkingGatewayNeitherSendsNorAcceptsItsOwnFenceAnswer`).

**Cost.** Anyone in the underlay can ask whether a host ID is fenced. While a host reaches no frontend and no gateway, anyone who can read its query can answer it, which
ends its direct flows until it has a frontend again. With a gateway's source address, it also keeps the host on that gateway. It removes no port, and only a frontend ends that state.
