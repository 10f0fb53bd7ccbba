# The rules of a session without a mark stay listed

**Found** by reading. **Open.** A restarted agent's session gets its mark only once its frontend has read every shard. If it gets a direct rule during the outage of one shard, and the agent
restarts again and connects to another frontend, no controller can tell which session is the later one. The closed one's rules and changed ports stay listed. Waits then need
that host's own report, and are blocked if it dies. No answer is false. It ends when the host has a session at the first frontend again, or is removed.

**Options, none built.**

| Option | Objection |
|---|---|
| No direct rule before the mark | During one shard's outage, restarted hosts of all other shards' tenants lose offload. That is far more common than this bug. |
| A mark for the closed session, from a later read | A mark also supersedes other sessions, which is wrong for the delayed Hello of a dead process. |
| A second field, which only lets the session be superseded | The successor's mark rises only once, and may stay below it. It needs repeated rises, and a new model in `spec/in_force.pml`. |

**Test.** `TestKnownIssueSessionWithoutAMarkKeepsItsRulesListed`.
