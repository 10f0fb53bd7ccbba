# A restart of all gateways lifted `--max-replica-mib`

**Found by** a model testing the operator's tools, as a lead. The test reproduced its cause.

**Cause.** A gateway measures one thirtieth of its shards for each report, and counted the others as empty until then. So it was ready while it reported almost nothing.
A controller that started while no gateway ran knew no size at all.

**Fix.** A shard is measured in the first report after a snapshot has loaded it. Without a gateway, a controller that knows of no shortage takes the frontends' size.

**Tests.** `TestFirstSizeEstimateAfterASnapshotIsComplete`, `TestReplicaLimitHoldsWithoutAGateway`.

**Cost.** One pass over the tenants after each snapshot.
