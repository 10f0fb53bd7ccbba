# Controllers served from old images if the witnesses were rolled back too

**Found by** the model that built the [witnesses](../../decisions/witnesses.md), and documented as a limit.

**Cause.** Only a witness's record of shard 0 could refute a start.

**Fix.** [Progress](majority-on-old-disks-loses-writes.md) refutes it too, from any server, named as a witness or not. Hosts send their positions when they connect, and a frontend adds
what two hosts have reached, if it knows that neither is fenced. One is not enough: a single faulty host could otherwise stop the controllers, which are needed to fence it.

**What is left.** If all servers return to one instant, their state equals that after a power loss at that instant, which must end without an operator. So they serve until evidence
arrives, and accept the emergency token of that time. Hosts know indexes but no terms. Their evidence is thus lost if the new log passes those indexes before two of them reach one frontend.
Waiting for all hosts would let one dead host prevent every cold start.

No protocol can close that. Run A stops all servers at time t and starts them. Run B acknowledges a write after t, and then returns every file of every process that learned of it to t.
Each process that can answer has the same state in both runs, so it acts the same. A must serve without an operator, and therefore B does. Only storage that cannot be rolled back differs.

A second model checked this argument. It holds as long as a cold start may wait for no host, and it covers the emergency token too.

**Tests.** `TestKnownIssueRollbackThatNoProcessRemembersIsSilent`, `TestProgressHasWhatTwoHostsHaveApplied`, `TestProgressOfALaterEpochStopsTheCluster`.

**Cost.** Two compromised hosts can force a recovery.

**Checked** by a model that did not write the argument. It holds: the only other holder of the fact is the client, and no request has to name an earlier version. No fix is left to try.
