# One old image replaced the recovered history

**Found by** a model testing the fixes of recoveries. All controllers went back to an image, and were recovered. Later one of them started from a newer image of the discarded history.
Its log won an election, and ten acknowledged writes were lost.

**Cause.** A named survivor took its logs into the recovery even if that had already served. Their terms were higher than the recovered ones.

**Fix.** Every survivor adopts an epoch before it starts. A disk that adopts it later, or that has missed an earlier recovery, thus did not take part, and its logs are moved aside.
An epoch also starts with a term from the clock, which alone would fail with a wrong one.

**Test.** `TestImageOfADiscardedHistoryDoesNotReplaceTheRecoveredOne`.

**Cost.** An image from before a recovery cannot supply a shard to a later one. A backup can.
