# Preparing each survivor discarded the logs of all but the last

**Found by** a model testing the operator's tools. After `cluster recover` on both survivors, the acknowledged ports of the first were gone.

**Cause.** Each command chose its own epoch. The first survivor took the epoch in its manifest for that of its logs, and the later epoch did not continue it.

**Fix.** An epoch that no log has started does not count; see [the related bug](recover-on-outdated-survivor-loses-writes.md). The revocations that were prepared with the
replaced epoch would have been lost too. A node now keeps them, and the members merge theirs before the first election.

**Test.** `TestRecoveryOnEachSurvivorKeepsAllLogsAndPayloads`.

**Cost.** None.
