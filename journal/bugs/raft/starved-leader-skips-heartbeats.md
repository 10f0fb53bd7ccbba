# A busy leader lost its idle shards

**Found by** the model that measured [overloads](../../decisions/shared-overload.md), as two unexplained elections in shard 0.

**Cause.** Heartbeats followed every third processed tick. A busy event loop skips ticks, and selected a due one only half of the time. So iterations of 70 ms could silence a shard
without appends for an election timeout. Eight iterations of 110 ms caused an election in a test; the original run was not repeated.

**Fix.** Each iteration takes a due tick, which polls if the last poll is a quarter of the timeout old. The same iterations then caused no election.

**Test.** `TestBusyEventLoopPollsAfterEachSlowIteration`.

**Cost.** A starved loop polls up to ten times a second.
