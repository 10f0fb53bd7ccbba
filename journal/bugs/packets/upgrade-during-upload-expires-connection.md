# An upgrade during an upload ended the connection 4 idle minutes later

**Found by** an independent tester, in the first version of [TCP windows](../../decisions/tcp-windows.md), before its release.

**Cause.** An entry of release 5 has no numbers, and took the guest's highest one from a retransmission. The server's cumulative acknowledgement was then outside the window, so the data seemed
unacknowledged, and the connection abandoned. A backend would also have refused such a segment. A run whose highest acknowledgement is in its middle had the same effect.

**Fix.** A number that may be from a retransmission is only a lower bound, until the guest sends a segment without data. A connection counts as abandoned only if the guest has repeated a segment,
and the peer has sent nothing since.

**Tests.** `TestRetransmissionDoesNotBoundWhatTheGuestHasSent`, `TestConnectionIsAbandonedOnlyAfterAnUnansweredRepetition`.

**Cost.** Until that segment, such an entry claims 1 in 128 successors of its connection instead of 1 in 30,000.
