# A tenant above its write quota blocked the operator

**Found by** a model testing the limits, as a lead, and reproduced by the test. While a tenant's tokens used its whole quota, the operator's and the scheduler's writes to that tenant were refused,
among them the change of the quota.

**Cause.** All writes to a tenant had one account, and one flow in the proposer's queue.

**Fix.** A tenant has three accounts: for its own and host tokens, for operator tokens, and for changes of the quota. A write is admitted by its own account, and is also charged to the lower ones.
Operator tokens have their own flow in the queue.

**Rejected.** Exempting operator tokens would end the quota wherever an orchestrator writes for the tenants.

**Tests.** `TestTenantAboveItsWriteQuotaBlocksNoOperator`, `TestOperatorsWriteOvertakesItsTenantsBacklog`, `TestWriteThroughAnotherControllerCountsAgainstItsOwnAndLowerPriorities`.

**Cost.** A tenant and an operator together can have twice the burst, but not twice the rate. Under overload, each has its own share.
