# A power loss just after a write hid a rollback

**Found by** a model testing [the detection of old disks](majority-on-old-disks-loses-writes.md). All servers were killed as soon as a write was in force, and its three replicas returned on old disks.

**Cause.** Servers sampled their progress every 100 ms, and saved it every 250 ms.

**First fix.** A frontend or gateway starts to save as soon as it applies a change, within a budget of four saves a second and a burst of 32. That left 250 ms in a busy cluster.

**Fix.** A controller returns a write's result only after the entry's term and index are durable in the file `acknowledged` beside its credentials. A restarted quorum needs the
report of every voter, which includes that file. All shards share one synchronous write in place, whose slots cross no sector. Replacing `progress.json` would have taken two fsyncs,
and waiting for witnesses a round trip and their disks.

One controller's disk must not stop writes. So a result does not wait for a save that fails, or that takes 250 ms longer than the commit did. The other servers' files then remain.

**Tests.** `TestRollbackRightAfterAnAcknowledgementIsNoticed`, `TestResultWaitsForItsSaveUnlessTheDiskIsSlow`, `TestProgressIsSavedWithoutDelayAfterAnIdlePeriod`.

**Cost.** A second fsync before each answer, but not before the feed. At 2,000 changes/s, with a whole cluster on two saturated cores and one shared disk, the write p50 was 42 and 52 ms
against 34 and 36, and the p99 570 and 1,215 ms against 180 and 333. All four runs were invalid, and the builds differed in other fixes too.
