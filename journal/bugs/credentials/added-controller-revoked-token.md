# An added controller accepted the revoked emergency token

**Found** by a model testing the operator's tools. While a new controller replayed shard 0 over a slow link, it answered `GetStatus` for the revoked first
operator token.

**Cause.** That token works without a quorum because its revocation waits for every controller. It cannot wait for a later one, whose credentials from `cluster
add` have no policy and whose partial log looks complete.

**Fix.** A certificate states the policy version under which it was issued. Until a controller has that policy, every token needs a quorum there. A machine that
returns with the credentials of an old image remains the limit of token-revocation.md.

**Tests.** `TestAddedControllerWithAPartOfTheLogRefusesTheRevokedEmergencyToken`.

**Cost.** Such a controller gives no status until it has caught up; `/readyz` still says why.
