# After a restore with a slow clock, a wait confirmed a discarded tenant

**Found by** a model testing the operator's tools. The prepared machine's clock was 60 s behind.

**Cause.** The epoch came from that clock. IDs follow the leaders' clocks, so those of the last minute counted as the new epoch's.

**Fix.** The epoch also follows the last command of each log in `--revocations-from`, and for a recovery in the prepared directory.

My first version had no bound, and a model testing it moved an epoch a day ahead with one write. Commands more than an hour ahead are now ignored.

**What is left.** While an epoch is ahead, a restore on new machines has to be repeated, as `/readyz` says. If the clock is over an hour behind, or no directory survives, only the clock is known: `TestKnownIssueEpochWithoutADirectoryPrecedesTheCommandsOfAFasterClock`.

**Test.** `TestEpochFollowsTheCommandsOfAFasterClock`.

**Cost.** A restore reads those logs once more.
