# A shard's leader returned to a controller that had just restarted

**Found by** a model repeating the tests under load. `TestLeadersStayWhenTheirPredecessorReturns` failed in 5 of about 550 runs, because shard 0 moved to the restarted member and back.

**Wrong guess.** The load made both successors count as impaired.

**Cause.** The member failed, was replaced and restarted within one poll. The new leader still had its report and a view from before the failure, in which it led the most shards.

**Fix.** The end of a connection clears the shards in the peer's last report, and a transfer for balance needs a report that has some.

**Tests.** That one, unchanged, shows the bug by chance. `TestReportFromBeforeAReconnectionCountsNoLedShard` always shows the stale report.

**Cost.** After a reconnection, a transfer for balance waits for the peer's next report.
