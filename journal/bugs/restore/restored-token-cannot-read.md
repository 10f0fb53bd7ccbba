# A restored operator token could write, but not read

**Found** by a model testing the fix of revoked-token-in-progress.md, which caused it. After a restore with `--accept-lost-revocations` from before the first
operator token was replaced, every read of the only token was `unauthenticated`.

**Cause.** The check of a response refused the emergency token whenever the certificate policy listed it. That policy outlasts a restore, and should decide
only without a quorum.

**Fix.** A token that the policy lists gets the ordinary check.

**Tests.** `TestTokenThatOnlyThePolicyRevokesWorksWithAQuorum`.

**Cost.** None.
