# `staleness_ms` ignored remote shards

**Found by** a model reviewing the code. With over five controllers, the status and the diagnostic lists took counts and names from other controllers' replicas, but stated only the age of the local ones.

**Cause.** Each call computed its own value, and only `GetHost` included the answers of other shards.

**Fix.** Every answer of a shard is recorded in the call's context, and one interceptor raises the field of any response that has it. A replica of a2b6ac0 states no age.

**Test.** `TestStalenessIncludesRemoteShards`.

**Cost.** Two allocations for each unary call.
