# Many revocations starved other tenants' writes

**Found** by a model testing the fix of revoked-token-in-progress.md, which caused it. With round trips of 200 ms and 30 revocations a second, an unrelated
tenant's writes failed with `unavailable`.

**Cause.** A barrier failed every write that was prepared before it. Resubmitting did not help once barriers came faster than a write could reach the log.

**Fix.** From feature version 4, a shard keeps its latest 1,024 barriers, and each fails only the writes of its token or host. Older ones still apply to all,
which bounds the state. Many cordons therefore starve no boots either.

**Tests.** `TestRecentBarrierFailsOnlyTheWritesOfItsHostOrToken`.

**Cost.** Up to about 20 kB in a tenant shard's snapshot.
