# Waits counted a drained host again after a rolling restart

**Found** by a model testing the core. A host confirmed that its last port had left, and was shut down. After the frontends and controllers had restarted, every
wait of that tenant named it.

**Cause.** Controllers removed settled departures only from memory. The replay of the log added them again, and the claims that had settled them had ended with
the frontends.

**Fix.** From feature version 4, a shard's leader logs `SettledDepartures` once a second while there are any: an index before which all are settled, and the
hosts that are settled beyond it. A follower proposes what the leader has left for two rounds, because the leader may lack the claim. A file per controller does
not suffice, since a replaced controller would replay the log without it.

A model testing the fix found that departures which were settled before `cluster finalize` returned after it, or after a restart. Release a2b6ac0 stops at
an entry with an unknown field. So until finalization each replica keeps what it has removed in `settled-departures-SHARD`, for about 65,000 hosts per shard. It
applies that file to a replay, logs it once it may, and deletes it.

A drained host also returned if everything stopped within the second before the entry. A wait for a whole tenant now logs that tenant's departures before it
says `in_force`.

**Tests.** `TestSettledDepartureLeavesReplicasWithoutTheClaim`, `TestDeparturesSettledBeforeFinalizationAreLoggedAfterIt`,
`TestDeparturesSettledBeforeFinalizationSurviveARestart`, `TestDrainedHostIsNotPendingAfterAllProcessesStopAtOnce`.

**Cost.** One small entry per shard and second, and one per wait that follows a move or deletion. That wait takes one commit longer, at most 250 ms.

A host is still pending, until it returns or is fenced, if its confirmation was lost before any controller saved it. No wait has then said `in_force`, unless that
commit failed or the cluster is not finalized. Before finalization, a controller that gets a new replica has no file for it.
`TestDeparturesSettledBeforeFinalizationAreLoggedAfterIt` has an expected failure for that.
