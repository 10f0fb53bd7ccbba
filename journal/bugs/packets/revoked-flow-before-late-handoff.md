# A revoked flow with the outside continued until a late handoff

**Found by** an independent tester. The outside opened a UDP flow, a rule came to deny that, and the port moved while its former agent was stalled. From 500 ms after the move, the guest's next packet
counted as an opening, and the outside's packets as its replies. The reverse happened for a flow that the guest had opened.

**Cause.** The only record of the opener was on the stalled host, and the new host cannot tell a stalled host from a dead one.

**Fix.** An uplink [remembers which directions a flow has had](../../decisions/late-handoffs.md), and marks one that is older than the port's binding and has lost a direction. The new host gives such a flow no replies while its entries may arrive.

**Tests.** `TestRevokedOutsideFlowStaysRevokedWhileItsFormerAgentIsPaused` with real guests, `TestUplinkMarksAFlowThatHasMovedAndLostADirection`,
`TestOutsideSendsNoReplyOnAnOlderFlowUntilALateHandoffShowsItsOpener` and `TestGuestSendsNoReplyOnAnOlderFlowUntilALateHandoffShowsItsOpener`.

**Cost.** 8 MiB per uplink, and one cache line per inbound packet of a public address. At first [a permitted flow paused too](permitted-flow-waits-for-a-dead-host.md).
Release 5 ignores the mark, and its uplinks set none.

**Open.** The flow must keep its uplink (`TestKnownIssueRestartedUplinkForgetsARevokedFlow`). [Three further cases](revoked-flow-after-a-second-fault.md) were fixed later.
