# A follower that was cut off from its leader held calls for 2 s

**Found** by an independent tester, as a regression of [waiting for a stalled quorum](stalled-quorum-refuses-calls.md). With one link of five controllers cut, the follower held calls for 1 to 2 s while the others served them at once.

**Cause.** A reachable quorum counted as a stall or an election. But the other voters may still follow a leader that this follower does not reach.

**Fix.** The follower does not wait if the machine of its term's leader acknowledges no segments. It still waits for a stalled leader, for a crashed one, and once a new term has begun.

| Longest call of the follower | Before | After |
|---|---|---|
| One link is cut | 0.99 s | 0.59 s |
| Two links are cut, and the fifth controller is paused | 1.99 s | 0.59 s |

**Test.** `TestFollowerThatIsCutOffFromItsLeaderAwaitsNoQuorum`.

**Cost.** If the leader's machine is silent and no new term has begun within 0.6 s, followers refuse calls, as in release 5.
A link that resets the connection looks like a crash, so that follower still waits until it finds itself impaired, or for 2 s.

**Overload.** Eight copies of `TestEveryControllerAnswersForEveryShard` on four cores of a loaded machine failed 3 times with the fix. In a simultaneous comparison, they then failed once with it and 3 times without.
A log in that comparison showed that the new condition never held, so these failures have another cause, which is still open.
