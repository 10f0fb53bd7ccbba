# An upgrade stalled on a port of a deleted host

**Found by** a model testing the fixes of recoveries. The first upgraded controller never became ready on data in which an earlier release had left such a port.

**Cause.** [The new check](../restore/recover-leaves-ports-on-deleted-host.md) kept the replica from serving, and left the repair to the leader, which was not upgraded yet.

**Fix.** Any replica proposes the repair.

**Test.** `TestFollowerUnbindsPortsOfDeletedHosts`.

**Cost.** The other replicas' copies of those writes enter the log, and are refused.
