# Before finalization, a revoked token's accepted write was saved

**Found by** a model reviewing the fix of [revoked-token-in-progress.md](revoked-token-in-progress.md), whose barrier needs fields of feature version 4.

**Cause.** Before that version, a barrier fails only the writes that bind a port, and a revocation saved none.

**Fix.** Such a write now has a placeholder host and the index at which its token was valid, and a revocation saves a cordon's barrier. Every release applies both alike.
A write that is prepared before finalization also fails behind a barrier from after it.

That barrier applies to all tokens, so it could [starve other writes](cordons-starve-writes.md). It follows the revocation's wait of 600 ms, when those have a later index.

**What cannot be fixed.** A controller of a2b6ac0 adds no placeholder. And nothing in a host, token or key command makes a2b6ac0 fail it for its token, so one that is already
on its way to the log of shard 0 is applied. A new replica that failed it would diverge. The expiry of delayed attempts was considered, but it applies only while the request log is full.
`TestKnownIssueSystemCommandThatARevocationOvertakesIsSavedBeforeFinalization` shows it.

**Test.** `TestWriteThatARevocationOvertakesIsNotSaved`.

**Cost.** Until finalization, each write has about 10 more bytes, and frontends and gateways apply it only after that index of shard 0, as they do a boot. A revocation takes one commit longer.
