# Removing all controllers before their successor ran made them panic

**Found by** a model testing the core. The added controller crashed after the removals were accepted. Each shard shrank to one copy, and the leader then panicked at every start.

**Cause.** Without a running target, the balancer dropped a leaving replica unconditionally.

**Fix.** It drops one only if a member that stays has a replica, and the rest have a running quorum. The removal waits otherwise.

**Test.** `TestLeavingMembersKeepTheirReplicasUntilASuccessorRuns`.

**Cost.** None.
