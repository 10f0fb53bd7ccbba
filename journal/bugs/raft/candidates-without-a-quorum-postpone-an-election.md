# Candidates without a quorum postpone an election

**Found by** an independent tester. One of five controllers reached all others, which reached only that one. Its election usually took 1 s, but over 2 s in 7 of 45 trials, and up to 4.9 s.
Release 5 took over 2 s in 2 of 23 trials, and once over 8 s.

**Likely cause.** `yieldToCandidate` postpones a replica's campaign by at least 11 ticks at each pre-vote that it grants, and the library's election timer stops while a campaign is scheduled.
Four candidates that cannot win each repeat their pre-vote every 20 to 39 ticks, so the only replica that can win waits for a gap between their requests. This comes from reading the code; the slow trials were not traced.

**Test.** `TestKnownIssueCandidatesWithoutAQuorumPostponeAnElection` shows that mechanism on one replica with manual ticks: with a grant every 8 ticks, it does not campaign within four election timeouts.

**Open.** No fix was tried. A limit on successive postponements would have to keep what yielding gives: [no split vote after the loss of a zone](../../decisions/zone-failover.md).
