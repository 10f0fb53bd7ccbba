# Controllers refused calls that no other could have served

**Found** as the [chance failure](../../measurements/chance-failures.md) of `TestEveryControllerAnswersForEveryShard`, which calls each of seven controllers without a retry. Eight copies on four cores failed 2 of 8, and nine 8 of 9.
A model logged each late confirmation. The scheduler stopped processes for 0.3 to 0.5 s, which caused elections, and shards then had no confirmation for 0.6 to 3 s.

**Causes.**

1. A replica that was 600 ms stale refused calls, so that the client would try another controller. That helps only if this one is cut off. All replicas wait alike for a stalled voter or an election.
2. A controller counted its own stall as the silence of its peers.
3. A forwarded write ended with an unknown outcome when its replica stalled for 400 ms, although its request ID makes a repetition safe. A read tried only the replicas that were responsive at its start.

**Fix.** While the kernels of a quorum acknowledge its packets, a controller that is not impaired waits until its replica is 2 s stale. That replaces the allowance for a new leader. Its own stall is no silence.
A forwarded call continues on each further replica that is responsive by then.

| Eight copies on four cores | Failed |
|---|---|
| Before | 2 of 8 |
| Fix 1 | 1 of 16 |
| Fixes 1 and 2 | 3 of 16, all by cause 3 |
| All | 0 of 16 |

So the second fix has no measured gain by itself. The test is unchanged, and still fails if a shard stays without a leader for 2 s. So did all six copies of one run that also lost 30% of the time, before the fixes:
three attempts at another controller's commit each took over 700 ms. That limit remains.

**Tests.** `TestProposalEndsWhenItsControllerLosesTheQuorum`, `TestOnlyAStallOrElectionOfAReachableQuorumExcusesStaleness`, `TestOwnStallIsNoSilenceOfAPeer` and `TestForwardedWriteContinuesOnTheSuccessorOfAStalledReplica`.

**Cost.** When a majority is paused, the first calls fail after 2 s instead of 0.6, and more of those writes have an unknown outcome. Diagnostics do not wait. A partition or a crash is refused as soon as before.
