# `TestAPI/RequestBudget` failed on loaded cores

**Found** by a model running the tests: one run of three failed.

**Cause.** The test was wrong. It made each call once, and a controller that has been kept from its quorum for 600 ms correctly answers `unavailable`. The first
part passed over 1,000 times on idle cores. With three clusters and 12 busy loops on two cores it failed, and each failure that was read had that answer. The first
guess, a stream reset that loses the early response, did not show.

**Fix.** The test repeats a round, or a streamed write, only after that answer or the controller's report of an apply backlog. Its assertions are unchanged.

**Tests.** The test itself.

**Cost.** None.
