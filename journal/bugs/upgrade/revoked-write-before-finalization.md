# Before finalization, a revoked token's accepted write was saved

**Found by** a model reviewing the fix of [revoked-token-in-progress.md](../credentials/revoked-token-in-progress.md), whose barrier needs fields of feature version 4.

**Cause.** Before that version, a barrier fails only the writes that bind a port, and a revocation saved none.

**Fix.** Such a write now has a placeholder host and the index at which its token was valid, and a revocation saves a cordon's barrier. Every release applies both alike.
A write that is prepared before finalization also fails behind a barrier from after it.

That barrier applies to all tokens, so it could [starve other writes](../api/cordons-starve-writes.md). It follows the revocation's wait of 600 ms, when those have a later index.

Shard 0 has no barrier, and a replica that checked the token itself would diverge from one of a2b6ac0. Its leader therefore adds a refusal to the command of a revoked token before it appends it.

**Limits.** A controller of a2b6ac0 adds neither the placeholder nor the refusal. A leader that has not applied the revocation 600 ms after its commit adds no refusal.

**Tests.** `TestWriteThatARevocationOvertakesIsNotSaved`, `TestSystemCommandThatARevocationOvertakesIsNotSavedBeforeFinalization`.

**Cost.** Until finalization, each write has about 10 more bytes, and frontends and gateways apply it only after that index of shard 0, as they do a boot. A revocation takes one commit longer.
