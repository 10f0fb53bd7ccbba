# A slow disk prevented elections

**Found by** a model testing the core. With 1 s per fsync on one of two remaining controllers, no leader was elected in 30 s.

**Cause.** A vote is sent after its fsync. A campaign allowed for round trips only, so each vote arrived in a later term.

**Fix.** The length of a campaign also follows the fsyncs that the voters report.

**Test.** `TestElectionSucceedsWhenAnFsyncOutlastsItsTimeout`.

**Cost.** On slow disks, a split vote is repeated later.
