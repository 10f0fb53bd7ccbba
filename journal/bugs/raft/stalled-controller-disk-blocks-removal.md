# A stalled disk blocked the removal of another controller

**Found by** a model testing the core. The fsyncs of one of eight controllers stopped returning. Moves to it never ended, and `status` was clean.

**Cause.** The balancer avoided and abandoned only targets that were silent.

**Fix.** A member that reports an fsync of over 5 s receives no replica, its moves are reversed, and `status` names it. A member that is merely slow stays a target:
copying can make it slow, and its moves would then never end.

**Test.** `TestRemovalAvoidsATargetWhoseDiskStalls`.

**Cost.** None.
