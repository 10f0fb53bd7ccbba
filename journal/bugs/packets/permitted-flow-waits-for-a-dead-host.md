# A permitted flow got no replies for 10 minutes after a move from a dead host

**Found by** an independent tester, and a review of the costs of [the fix for revoked flows](revoked-flow-before-late-handoff.md). Release 5 does not have it.

**How it showed.** A guest with a public address opened a UDP flow while ingress was allowed. Ingress was denied later, perhaps months before the host died. On the next host the flow got no replies, also if the guest
had rebooted and reused its ports, as tunnels do. A flow that the outside had opened suffered the same after a denial of egress, and so did any flow during which the other direction had once been allowed for a moment.

**Cause.** The uplink knew which directions had been permitted, but not which was the opener's. It marked the flow for the loss of either.

**Fix.** The uplink [asks the host](../../../docs/packet-format.md#opener-reports) while that is still alive, and then marks the flow only for the opener's direction.

**Tests.** `TestPermittedOutsideFlowContinuesWithoutItsFormerAgent` with real guests, `TestUplinkMarksAFlowWithAReportedOpenerOnlyIfThatIsDenied`, `TestRuleOfTheOtherDirectionMarksNoFlow` and
`TestHostReportsOnlyAPermittedOpenerThatNoHandoffCanCorrect`.

**Cost.** Control type 21, once per flow that crosses a multiple of 16 s, or whose permitted directions change. `BenchmarkInboundHistory` did not slow down.

**What remains.** If no host has reported the opener, nobody alive knows it, and the flow still waits. That needs a host of release 5, or a flow of less than 16 s at the host's failure and a later denial (`TestKnownIssueShortFlowOfADeadHostIsMarkedForTheOtherDirection`).

**Rejected.** Queries at most once per second missed the tester's rule, which existed for less. Keeping only the first packet's directions fails if that packet is a denied attempt of the outside, which a later rule permits. A shorter wait only trades one error for the other. A query after a denial alone misses a change that comes with the failover. A query with each first packet adds a packet to every short flow.
