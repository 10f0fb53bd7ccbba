# Failures without a reproduction

Each was seen up to three times, with release 5 unless its row says otherwise. None has a known cause, a test or a workload that repeats it.

| Circumstances | What was seen |
|---|---|
| `TestReplicasRestartFromPeersWithoutControllers`, on a machine that lost 30% of its CPU time | A gateway that ended its drain lost packets. |
| A benchmark in which one host lost TCP segments without an injected fault | The checker reported a correct `in_force` as the late removal of a port. |
| `load-balancers-public.yaml` | Twice, a UDP reply was lost within 0.1 s after a gateway's partition began. |
| `faults.yaml` and `soak.yaml`, on a machine that lacked CPU time | Once, a packet was lost while its flow left the direct path. |
| `TestGuestsOutlastTheUpgradeAndRollbackOfTheirAgents/direct`, in a full CI run | Once, an agent without guests exited when it replaced release 5, and its log was lost. The fixture now prints that. 2,400 such restarts beside a constant change of devices, addresses and namespaces all succeeded. The agent's ports are below the ephemeral range, its start repeats or accepts interrupted dumps, and without guests it does not use nftables. |
