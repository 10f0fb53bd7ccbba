# A failed write of `ca.key` was never repeated

**Found** by a model reviewing the code, and confirmed by the test. A copy of that controller's credentials lacked the new CA's key.

**Cause.** The key was in memory before the write, so later calls took it for saved.

**Fix.** The write is repeated every second until it succeeds. `ca activate` is refused by a controller that lacks the new key.

**Tests.** `TestFailedWriteOfAnAuthorityKeyIsRepeated`, `TestAuthorityNoticesThatItLacksTheNewestKey`.

**Cost.** None.
