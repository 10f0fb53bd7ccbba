# The write limit renewed itself, and took stalls for overload

**Found by** an independent tester, after a zone's loss at 200,000 hosts had refused 3.6% of the writes. With one zone paused and one follower stalled for 220 of each 500 ms, refusals went on for 24 s after the last longer stall.

**Cause.** One late sample started the limit, and half of the target renewed it. The queues of the shard and the Go client refused by age alone. A follower that caught up answered `resource_exhausted`, which the client
retries only within a budget that the retries of the election had already used. Those retries also used the tenant's quota.

**Fix.** Each queue [refuses only while it stands](../../decisions/stalls-and-overload.md). A follower that catches up answers writes with `unavailable`. The client has separate budgets for refusals and failovers.
An attempt without a result returns its token of the quota.

**Tests.** `admission/stall_test.go`, `TestQueueExpiresEarlyOnlyIfItStandsWithoutAStall`, `TestStallOfTheControllerRefusesNoWrite`, `TestAttemptsDuringAnOutageDoNotUseTheQuota`, `TestRetriesOfAnOutageLeaveTheBudgetForRefusals`, and `workloads/stalls-*.yaml`.

**Cost.** An overload is refused up to 2 s later, or 8 s if capacity falls at an unchanged load of many tenants. The first fix also left one heavy tenant unlimited for that long, which an independent tester found (`TestHeavyTenantIsLimitedSoonAlthoughItsLoadHasNotRisen`). A stalled client holds up to 32,768 unsent writes for each controller, instead of 4,096.
