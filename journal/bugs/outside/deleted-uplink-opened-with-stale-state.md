# A deleted uplink opened with a stale peer's state

Found by an independent tester. An uplink crashed and was deleted, as the manual allows, and an address went to another tenant. The gateway restarted in a partition, announced the pool, and delivered the address to its former tenant.

**Cause.** `uplink.json` had only the last acknowledged release, and the stale peer had that version. No disk and no peer can show a deletion that happened meanwhile. The same held for a rolled-back disk, for a gateway that learned of its enrollment from a stale peer, and for an uplink that was deleted while it had no carrier.

**Fix.** Every opening follows a linearizable read of shard 0, which starts once the uplink is enrolled, verified and has a carrier. A test of the replica's staleness was rejected: it is an estimate from heartbeats, and the read costs one round trip.

Gateways also took the uplinks' addresses only from the membership, which forgets a gateway at its graceful stop. One without a controller then never found the restarted uplink. They now fall back to the server list.

**Tests.** `TestDeletedUplinkStaysClosedAfterAStartFromAStalePeer`, `TestUplinkReopensOnlyWithAController` and `TestGatewayWithoutAControllerFindsARestartedUplink`. `TestOutsideConnectionsSurviveFaults` expected the opening without a controller, and now expects that the connections survive through the other uplink.

**Correction.** A tester of this fix deleted the outside interface instead of setting it down. A namespace without any counted as having a carrier, so the uplink never closed (`TestUplinkWithoutAnOutsideInterfaceStaysClosed`).

**Cost.** An uplink that restarts, or regains its carrier, during an outage of shard 0 stays closed until that ends. If all do, the outside is unreachable. Isolation outranks that.

**What remains.** An uplink that is deleted while it is open and cut off sees an outage of the controllers, in which it must forward. It reaches only a former tenant's host that is cut off too (`TestKnownIssueDeletedRunningUplinkDeliversAReusedAddress`).
Reuse could wait for those hosts' reports after the deletion of a silent uplink. That is not built: it needs a stored record of the deletion and of each address's former hosts, also of deleted tenants. And a crashed uplink is silent too, so its deletion would no longer free the addresses of cut-off hosts, as the manual promises.
