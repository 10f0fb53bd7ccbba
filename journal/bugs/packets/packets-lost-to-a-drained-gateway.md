# Hosts sent packets to a gateway that had drained

**Found by** a model running fresh seeds. This command lost one to five packets in five of six runs:

```sh
fathom-bench run workloads/faults.yaml --scale 0.02 --seed 117636986
```

The first guess, a partition of the destination host, was wrong. A build that logged each host's pool with each packet showed the first two causes. The third is inferred from the time of five losses,
30 to 55 ms after a controller's resumption; the frontend's change of status source was not logged in that run.

| Cause | Fix | Test |
|---|---|---|
| Earlier suspicions had failed an idle host's two other gateways. The draining one was the only one that had answered, so the host kept it, also after its exit. | The host keeps copies of its packets to a gateway that the pool does not prefer, unless that has answered since the pool's last change. | `TestIdleHostLosesNothingToADrainedGatewayThatWasItsOnlyOne` |
| The new pool waited for 4.5 s in the TCP connection of a lossy frontend. Ticks still arrived, so the host relied on being told. | For 1 s, ticks name a gateway that has become draining or unresponsive, if another one serves. | `TestTicksNameAGatewayThatLeavesWhileAnotherServes`, `TestTickDoesNotFailAGatewayThatThePoolAlreadyAvoids` |
| A controller that resumed offered the membership from before its pause, with the stopped gateway serving. More members make a controller the preferred source. | A membership that has not been updated for 1 s is not offered. | `TestResumedControllerOffersNoMembershipFromBeforeItsStall` |

The command then passed three of three runs.

Seed 561318821 showed a fourth cause in two of three runs. A restarting gateway left the pool, and took the host's copies of its unconfirmed packets with it. They are now sent again
(`TestKeptPacketIsResentAfterItsGatewayLeavesThePool`).

**Cost.** An idle host's first packet through a draining gateway may arrive twice. Ticks are up to 10 bytes longer for each gateway that has just left.
