# A revoked token's calls in progress took effect

**Found** by a model reviewing the code. A request whose body arrived 10 s after `RevokeToken` had succeeded saved a rule, and another created an operator
token. Reads, waits and backups returned their data too.

**Cause.** The token was checked once, before the body was read. A write could also wait in a queue, in a paused controller or in the network for longer than
the revocation's 600 ms.

**Fix.** A change is authenticated again when it has been read, and a read when its response is ready. A long call is canceled, and a backup ends, when the
local table shows that the token has ended, also by expiry. From feature version 4 the state machines decide: shard 0 checks its table, and a revocation saves
the barrier of a cordon in each shard that the token may change. A write carries the index at which its token was valid. If a barrier has overtaken it, the
controller checks it again and resubmits it.

A model testing the core also found that a revoked token's waits kept all of its tenant's 256 calls. Waits now end, and write streams stop counting.

**Rejected.** A full check at the headers, the body and the response would cost a distant controller three read barriers, so only one check of each call is
full. A list of revoked tokens in each shard would need its own expiry.

**Tests.** `TestRevocationEndsCallsInProgress`, `TestWriteThatARevocationOvertakesIsNotSaved`.

**Cost.** A few bytes in each write's log entry. A revocation is saved, but reports an unknown outcome, while a shard that the token may change has no quorum.
[Before finalization](../upgrade/revoked-write-before-finalization.md), the barrier works differently.
