# The replacement of the CA skipped a reissued gateway

**Found** by a model testing the operator's tools. A gateway that had once been revoked and issued again was paused during the three steps. None waited for it,
and it could never rejoin.

**Cause.** The steps ignored an unresponsive server if its name had any revocation.

**Fix.** Controllers forget a member only if the certificate of its last link is revoked, and the steps wait for all others.

**Tests.** `TestReissuedGatewayBlocksTheReplacementOfTheAuthority`.

**Cost.** None.
