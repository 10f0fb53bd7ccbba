# Terraform's dry runs used up a write quota between a deletion and a creation

**Found by** a model testing the clients. With `max_writes_per_second = 10`, the replacement of a subnet and its 13 ports failed, and left 3 to 5 ports until the next apply. a2b6ac0 failed only with more ports or a lower quota.

**Cause.** Dry runs count against the quota, and the Go client retries a rate limit for only 1 s. One port's refused deletion blocked the subnet's, and so every creation.

**Fix.** The provider repeats every write and dry run that a rate limit or an overload refuses, for up to two minutes. Such an attempt is not saved, so that is safe.

**Test.** `TestReplacementOutlastsTheWriteQuota`.

**Cost.** A change fails two minutes later if the cluster stays overloaded.
