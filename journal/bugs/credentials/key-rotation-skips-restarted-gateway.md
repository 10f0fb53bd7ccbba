# A key rotation skipped a restarted gateway

**Found by** a model testing [the list of known servers](ca-replacement-locks-out-restarting-gateway.md). A controller had seen a gateway stop, and missed its restart. It retired the key of that gateway while it was cut off.

**Cause.** A controller's own observation took precedence over the recorded one, whatever its age.

**Fix.** A stop belongs to one process, identified by its start time, and the latest process counts. A gateway of an earlier release has none, and never counts as stopped.
That also corrects the state in an older backup, which another model found to have the same effect after a restore.

**Test.** `TestStopOfAnEarlierProcessDoesNotHideARunningServer`.

**Cost.** Each start of a frontend or gateway changes the membership once.
