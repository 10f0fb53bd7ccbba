# An election took 2.5 s after a long disk stall had ended

**Found by** a model reviewing [the fix for slow disks](slow-disk-repeats-elections.md). In one process, the leader was killed while voters' disks stalled for 15 s. The first write
followed the stall's end by 1.5 to 2.7 s in the four layouts that needed such a voter.

**Cause.** The estimate of a vote's delay had reached 30 s, and fell by an eighth at each poll. The election timer stood still meanwhile.

**Fix.** The estimate falls gradually only for one election timeout and a round trip, which the vote in transit needs. The same runs take at most 1.15 s.

**Test.** `TestElectionTimerResumesSoonAfterALongDiskStall`.

**Cost.** None was seen.
