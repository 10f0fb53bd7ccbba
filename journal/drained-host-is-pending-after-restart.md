# Waits counted a drained host again after a rolling restart

**Found** by a model testing the core. A host confirmed that its last port had left, and was shut down. After the frontends and controllers had restarted, every
wait of that tenant named it.

**Cause.** Controllers removed settled departures only from memory. The replay of the log added them again, and the claims that had settled them had ended with
the frontends.

**Fix.** From feature version 4, a shard's leader logs `SettledDepartures` once a second while there are any: an index before which all are settled, and the
hosts that are settled beyond it. A follower proposes what the leader has left for two rounds, because the leader may lack the claim. A file per controller was
rejected, since a replaced controller would replay the log without it.

A model testing the fix found that departures which were settled before `cluster finalize` returned after it. Each replica now remembers what it removed only from
memory, for about 65,000 hosts per shard, and logs that once it may.

**Tests.** `TestSettledDepartureLeavesReplicasWithoutTheClaim`, `TestDeparturesSettledBeforeFinalizationAreLoggedAfterIt`.

**Cost.** At most one small entry per shard and second. Until `cluster finalize` the old behavior remains. If the host, its frontend and all of a shard's
replicas stop within a second of the confirmation, the host is pending until it returns or is fenced.
