# A pool's restriction had no wait

Known from the manual's limits. `address-pool update` reported success after it had turned off `--between-tenants` or removed a private destination, while a cut-off uplink kept permitting that traffic.

**Cause.** Nothing asked the uplinks.

**Fix.** The call asks every uplink to acknowledge the registry's version, as the reuse of an address does, and returns the others after 2 s. If the update may restrict, the command repeats the request until its timeout, and then exits with 5. Only an uplink sends to the outside or first admits a packet from there, so no other server matters.

The command judges the flags, not the difference from the stored pool, so a repetition waits again. That needs no new stored field, and works before finalization. Making the pool `pending` was rejected, because that drops all of its packets.

Deleting a pool also ended its quarantines, so a new pool could give an address away at once. That is now refused before the proposal.

**Tests.** `TestRestrictionOfAPoolWaitsForEveryUplink` and `TestPoolWithAnAddressInQuarantineCannotBeDeleted`.

**Cost.** An update takes a round trip and a save on each uplink, or 2 s while one is down. `address-pool get` does not show an uplink that lacks only a restriction; `status` names it as unreachable.
