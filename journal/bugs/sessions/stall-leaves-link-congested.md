# A stall of 1 s left a link congested for good

**Found** by an independent tester. 1,500 hosts used a link to 45%. After one stall of 1 s its queue stayed at 5 s, and it lost over 4,000 packets.

**Cause.** Hosts, frontends and gateways took late answers for failures. Their underlay checks, probes, dials and updates on TCP tripled the load. The late answer to an underlay check also refunded that check to the frontend's budget.

**Fix.** A peer is blamed only after another one has answered a later request. [The decision](../../decisions/link-delay.md) lists each sender, the measurements and what failed.

**Tests.** `TestLinkTrafficDoesNotGrowWithTheDelay`, `TestSuddenDelayOfTheLinkBlamesNoGateway`, `TestSuddenDelayOfAGroupCausesFewMessagesOnItsConnections`, `TestUnderlayCheckWaitsForTheRoundTrip`,
`TestLateAnswersDoNotExemptUnderlayChecksFromTheirBudget` and `TestHintsAreNotRepeatedUntilTheirLinkAnswersPromptly`.

**Cost.** A failover without a hint takes one more round trip to a gateway, and 15 s if no gateway answers. Every third second a tick has one more byte per host, which release 5 ignores.
