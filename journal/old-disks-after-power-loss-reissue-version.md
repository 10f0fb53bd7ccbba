# A power loss just after a write hid a rollback

**Found by** a model testing [the detection of old disks](majority-on-old-disks-loses-writes.md). All servers were killed as soon as a write was in force, and its three replicas returned on old disks.

**Cause.** Servers sampled their progress every 100 ms, and saved it every 250 ms.

**Fix, in part.** A frontend or gateway starts to save as soon as it applies a change, within a budget of four saves a second and a burst of 32. The gap is then one save in a quiet
cluster, and still 250 ms in a busy one. Closing it means that each write waits for a second fsync, outside the data directories. That was not tried.

**Test.** `TestProgressIsSavedWithoutDelayAfterAnIdlePeriod`.

**Cost.** A few more small writes.
