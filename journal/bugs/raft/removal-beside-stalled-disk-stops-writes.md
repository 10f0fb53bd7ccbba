# A removal beside a stalled disk stopped all writes

**Found by** a model testing the core. One of three controllers had a stalled disk, and the removal of another was accepted.

**Cause.** Every connected member counted toward the remaining quorum.

**Fix.** One with a [stalled disk](stalled-controller-disk-blocks-removal.md) does not, neither for the command nor for the balancer.
A model testing that fix removed a controller within the 5 s that a stall takes to count. The command now refuses from 1 s.

**Test.** `TestStalledDiskFailsRemovalsAndBackupsThatNeedIt`.

**Cost.** No controller can be removed while most others take over 1 s for a commit.
