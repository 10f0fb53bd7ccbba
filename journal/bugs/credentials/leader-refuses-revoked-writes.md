# Beside a controller of a2b6ac0, a revoked token's write could be saved

**Found by** a model reviewing the code. In the test, a write that entered the log after its token's revocation was saved.

**Cause.** A revocation's barrier fails only writes that name a host. Those that a2b6ac0 accepts have no [placeholder host](../upgrade/revoked-write-before-finalization.md),
and a [resubmitted one](../api/cordons-starve-writes.md) loses it.

**Fix.** Until finalization, a tenant shard's leader checks each write as it appends it, and adds a refusal if its token is revoked. Every release applies such a refusal.
If the leader's token table is older than the lease, it adds the placeholder instead, so that the barrier decides.

**Rejected.** Keeping the placeholder in every attempt lets the cordons of a2b6ac0 starve writes again.

**What cannot be fixed.** If a2b6ac0 both accepts the write and leads the shard, no new code sees the write before it is in the log, and all replicas must apply it as a2b6ac0 does.
If it only leads, a resubmitted write must either be exposed to every barrier or to none.

**Open.** A leader of shard 0 that applies its log over 600 ms late appends a host, token or key command without knowing of the revocation before it. It cannot refuse on suspicion, because every release
retains a refusal as the request's final result. I tried to mark the attempt as expired instead, which is not retained, but that has an effect only once the request log is full.
`TestKnownIssueLaggingLeaderAppendsARevokedCommandBeforeFinalization` is expected to fail.

**Tests.** `TestLeaderRefusesARevokedWriteThatNoBarrierCovers`, `TestLeaderWithoutATokenLeaseExposesAWriteToBarriers`.

**Cost.** Until finalization, a leader decodes each entry once more.
