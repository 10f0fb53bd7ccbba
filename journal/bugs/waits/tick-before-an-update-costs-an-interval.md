# One host's port change delayed waits by a second tick

**Found** by a model that compared each wait with its hosts' last report, while a gateway was paused. Many waits of large tenants ended 400 ms after that report.

**Cause.** A tick settles no host whose port change or rule removal is still queued. The update with that change followed within a millisecond, but it carried the other tenants' versions and settled the host only if the
tick had been lost. The host's claim thus stayed behind for one more interval, for all of its tenants. By an estimate for 5,000 changes a second, that happens to some host of the largest tenant in most intervals.

**Fix.** After such a tick, the host's next update carries its versions and settles it. That adds no message.

**Test.** `TestUpdateSettlesAHostWhoseTickPrecededItsPortChange`. [Waits in a silent zone](../../decisions/waits-in-a-silent-zone.md) has the measurements.

**Cost.** A few version numbers in those updates.
