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

## Open: a host that reaches no frontend

The same model showed that such a host keeps its direct rules, between its own ports and to other hosts that are cut off. That also holds for one that a restore
has discarded. `TestCutOffHostRunsNoDeletedPortAfterItsFence` is expected to fail.

No fix can cover a host that is cut from everything. It must keep forwarding without a time limit, so it can hold no lease. The servers receive from it exactly
what they receive from a dead host, which is nothing. So a wait either counts both for ever, or neither once the operator has said that the host is gone.

A host that still reaches the gateways could be told by them. That was not built: their messages are authenticated only by the packet key, which a compromised
host has, so that host could make every other one drop its ports.
