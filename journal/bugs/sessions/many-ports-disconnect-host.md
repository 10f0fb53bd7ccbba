# One tenant's DNS settings cut a host off

**Found** by a model testing the limits. With 5,000 ports of 8 addresses on one host, a subnet's DNS settings made the update exceed 16 MiB. Every session then
ended with `REASON_OVERSIZED`, for all the host's tenants.

**Cause.** An update has all changed ports, each address repeated its subnet's settings, and nothing limits a host's ports.

**Fix,** for each message that grows with the state:

| Message | Bound |
|---|---|
| Ports in an update | From 4,096 ports on, each subnet's settings are sent once. An agent that says so in its Hello reads frames of any length that the framing can express. |
| Unsent updates of one socket | The window closes at 4,096 unacknowledged ports, so further changes coalesce. The socket's limit grows by the largest update. |
| The saved slice | The same compact form, only above 16 MiB. Release a2b6ac0 opens it, with DNS settings for the first address of each subnet only. |
| Hello and reports | 200,000 ports, versions and attachments each. Further versions and attachments follow in reports; the first update replaces the ports anyway. |
| Direct rules, flows, drop counters, ticks | They were bounded already. |

Splitting an update was rejected: each one claims that all bindings are exact at its positions, and is applied atomically. So was a limit of ports per host, which
no shard can check alone. An agent of a2b6ac0 gets the old encoding, and is still refused above 16 MiB.

**Tests.** `TestCrowdedHostGetsOneCompactUpdateAtATime`, `TestHostAppliesUpdateBeyondTheOrdinaryFrameSize`, `TestHelloAndReportsOfCrowdedHostFitInFrames`,
`TestCrowdedSliceIsSavedWithEachSubnetsDNSSettingsOnce`.

**Cost.** A new port waits for the acknowledgement of a preceding update of 4,096 ports or more.

A change to a subnet keeps the bindings, and so [can be split](large-update-delays-other-tenants.md).
