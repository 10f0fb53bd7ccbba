# Forwarding needed an undocumented port

**Found** by a model testing the core. With a firewall that follows the manual, controllers without a tenant's shard saved none of its writes, and `status` was
clean.

**Cause.** They forwarded to the API port, which the manual opens only to clients.

**Fix.** The Raft port also serves the API to controllers, as the protocol `fathom-api/1` on mutual TLS. A revoked controller therefore gets no forwarded tokens
either. The API port is used only towards a controller of an earlier release.

**Rejected.** The calls between Raft nodes have a short timeout and share a connection with heartbeats, so they cannot carry waits and large pages.

**Tests.** `TestCallsAreForwardedToTheRaftPortOfABuildThatServesThem`, `TestForwardedAPI`.

**Cost.** A new protocol name on the Raft port.
