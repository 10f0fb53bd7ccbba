# Uplinks that are behind

Status: built. [The manual](../../docs/public-addresses.md#operate) has the behavior.

## A stalled uplink

A packet from the outside has no version. An uplink that resumed after a pause read its queue before its feed, and dropped what only a missed change permitted.
Random faults showed 136 violations in one run of three. `public-addresses-stalls.yaml` provokes it.

| Option | Result |
|---|---|
| Pass denied packets to a peer | A flood would cross the underlay, and the peer may be behind too. Not built. |
| Stop reading the device after a stall | Permitted packets would wait too, and without a controller nothing ends the wait. Not built. |
| Hold denied packets while the state is older than a threshold | Heartbeats are 50 ms apart and carry an age of their own, so a safe threshold misses short stalls and feed delays. Not built. |
| **Hold every denied packet until the state is confirmed as of its arrival, or for 2 s** | Chosen. It needs no threshold and no message. With seed 11, the workload had 1,197 violations before and none after; two more seeds had none either. |

The price is one copy and a second decision for each denied packet that fits the quota; its CPU time was not measured. A packet can also be delivered by a change that followed it closely, as after any delay in the network.
The queue is one FIFO per worker with a byte count per tenant, so it takes no lock and no scan. Addresses without a tenant are hashed to 256 quotas, because a released address is a likely target of a flood.
A held packet keeps its tenant. One confirmation covers all shards, so while one shard lacks a quorum, the held packets of every tenant wait for the timeout.

## An uplink that reaches only hosts

It could not tell a partition from the failure of every other server, and stayed announced.

| Option | Result |
|---|---|
| Withdraw without a controller | An outage of the controllers would end all inbound traffic. |
| Hosts say whether their frontend is current | The last uplink would withdraw, although it still serves every older address. |
| **Hosts relay the uplink's probe of each silent peer** | Chosen. The evidence is the same as on the direct path, and hosts keep no state. |

An uplink whose reachable hosts are cut off with it receives exactly the messages that it would receive if everything else had failed. In that second case it must stay, so no design of the gateway can withdraw in the first.
