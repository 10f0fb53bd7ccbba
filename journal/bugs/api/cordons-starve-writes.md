# Before finalization, many cordons starved writes

**Found by** a model reviewing the code, and confirmed by the test. [Barriers for one host](barriers-starve-writes.md) need feature version 4. Before it, a write failed with
`unavailable` if a barrier overtook each of its nine attempts.

**Cause.** A write kept the registry index of its receipt while it was queued, and a barrier followed its cordon at once, before other controllers had applied that.

**Fix.** A write's token and hosts are checked again when it leaves the queue, and it gets the current index. A cordon's barrier waits twice as long as the cordon's commit took,
and at most 600 ms.

A model testing the upgrade then found that cordons through a controller of a2b6ac0, which does not wait, starved the writes that have only a [placeholder host](../upgrade/revoked-write-before-finalization.md).
While such a controller is a member, a write that has been overtaken once is checked again and loses its placeholder.

**Rejected.** Sending barriers only at multiples of a common interval would delay each cordon by hundreds of milliseconds.

**Tests.** `TestBarriersStarveNoQueuedWriteBeforeFinalization`, `TestBarrierWaitsForWritesInFlightBeforeFinalization`,
`TestUndelayedBarriersOfAnEarlierReleaseStarveNoWriteWithoutAHost`.

**Cost.** Until finalization, a cordon takes about twice as long.
