# A short rollback of shard 0 was not noticed

**Found by** the model that built the [witnesses](../../decisions/witnesses.md), and left open there.

**Cause.** The witnesses' record followed the log by about 100 ms. A learner that had the lost entries deleted its replica without reporting the loss. With a clock behind
the terms, the voters could reuse a term.

**Fix.** Shard 0 uses [the same evidence as tenant shards](majority-on-old-disks-loses-writes.md), which includes what learners have committed and what subscribers have applied.
A learner that sees the other history later stops the shard, and deletes its replica only after a recovery. If the clock is behind, a restarted quorum adds a large random number to its term.

**Tests.** `TestLearnerAheadOfRolledBackVotersAdoptsTheirLog`, which had expected the silent loss, and `TestStartsWithASlowClockUseDifferentTerms`.

**Cost.** Such a rollback now needs `fathom cluster recover`.
