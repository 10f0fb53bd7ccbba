# Servers added traffic to a link that was only slow

**Found** by a model that read Raft's UDP copies, and then counted the packets between servers at round trips up to 10 s. A frontend received eight times its usual bytes at 2 s.

**Cause.** Fixed timeouts repeated copies, dials, subscriptions, barriers and probes whose answers were still under way.

**Fix.** [None is repeated within the measured round trip](../../decisions/server-link-traffic.md), which also lists the senders and the figures.

**Tests.** `TestCopiesDoNotGrowWithTheRoundTrip`, `TestCongestedLinkCarriesEachRecordOnce`, `TestBarrierIsNotRepeatedWithinARoundTrip`, `TestUnansweredDialsToRelaysDoNotGrowWithTheControllers`
and `TestUplinkWhosePeerAnswersLateProbesNoHost`.

**Cost.** `BatchCopy` has a further field. A lossy link with a round trip above 5 ms gets fewer copies. A member whose own link is slow leaves a dead source after two round trips.
