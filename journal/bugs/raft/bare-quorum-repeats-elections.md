# Stalls after a zone's loss repeated the election

**Found** by a model that paused two of five controllers for 20 s at 1,500 changes/s. It stopped the other three for 20, 30 and 40% of the time, in lognormal stalls with a median of 25 ms. The loss needs 31 elections.

| Sigma of the stalls; one run each | Elections during the pause, before | After | Write p99 in ms, before | After |
|---|---:|---:|---:|---:|
| 0.7 | 62 | 31 | 185 | 181 |
| 1.2, up to 1 s | 123 | 31 | 2,273 | 2,060 |

No write was refused, and the longest at the fault took 474 and 1,154 ms before, and 503 and 935 after.

**Causes.**

1. A leader stepped down when one follower stalled for an election timeout, although no other could be elected without that follower.
2. The stalling leader handed its shards over, although each write still waited for it.
3. The returned controllers reported their stalls from before the pause. That made the leader slow at once, and it passed its shards to one of them after 1.1 s, or first to another survivor.

**Fix.** The leader of a bare quorum keeps its term while the voters' connections last, which is 2 s of silence. A peer counts in the median and as a successor only 5 s after its return.

**Tests.** `TestLeaderOfABareQuorumOutlastsAFollowersStall`, `TestStallingLeaderStaysUntilTheQuorumHasASpareVoter` and `TestReturnedPeerDoesNotCountInTheMedianStall`.

**Cost.** A leader that is cut off with a minority can claim its shards for 2 s instead of 0.8; it refuses calls after 0.6 s, as before. A stalling leader keeps its shards for a cluster's first 5 s.
With more than five controllers the rule seldom applies, because a report does not say which of its responsive peers are voters.
