# A paused host made a revocation of 5 ms count as timed out

**Found by** a model running fresh seeds: `faults.yaml --scale 0.02 --seed 723900898` had an infinite revocation p99 in two of two runs. The [soak](../../decisions/controller-growth.md) had one with the same signature.

**Cause.** The measurement was wrong. The flow was denied from 5 ms after the change. Its simulator was paused 2.4 s later, for 10 s. The last 27 packets were decided after the pause, at a version that
permitted them again; the checker accepted each delivery. The first guess, a lagging gateway, was wrong.

**Fix.** The probe ends at the first packet that a fault of its own hosts delayed beyond the flow's end. It still needs 100 ms of denied packets before that, and is infinite otherwise.

**Test.** `TestPacketsOfAPausedHostDoNotUndoAnObservedRevocation`.

**Cost.** None.
