# A wait that began just after a fence ran to its timeout

**Found** by a model reviewing the code. A dead host was fenced and its only port moved. A wait that started within a second named that host until its timeout,
and a second wait was in force at once.

**Cause.** A wait lists its hosts once. It later removed deleted hosts, but relied on the periodic pruning of departures for fenced ones.

**Fix.** Both use `hasHostStopped`. A running wait also drops a host that is fenced, or emptied, after its start. A fenced host that still has a port of the
tenant stays pending.

**Test.** `TestRunningWaitEndsWhenDeadHostIsFencedAndEmptied`.

The claims of deleted hosts also stayed in each controller's memory for good. They are now removed every 10 s (`TestClaimsOfDeletedHostsAreForgotten`).

**Cost.** One lookup per host every 10 s.
