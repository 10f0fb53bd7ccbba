# A fenced host's token still worked

**Found** by a model testing the core and a model testing the operator's tools. Right after `host fence`, a lagging or paused controller accepted the host's
token.

**Cause.** A controller trusts its copy of shard 0 for 600 ms. `RevokeToken` waited for that lease, but a fence and a host's deletion did not.

**Fix.** Both wait for it if the host has a token. The fence's barrier also fails that token's writes in progress (revoked-token-in-progress.md).

**Tests.** `TestRevocationEndsCallsInProgress/Fence`.

**Cost.** 600 ms for each fence or deletion of a host with a token.
