# Uplinks that are behind

Status: built. [The manual](../../docs/uplinks.md) has the behavior.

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

## A held packet without a tenant

A packet whose address had no tenant in the uplink's state was held too, and its tenant was looked up at the second decision, up to 3 s later. With a shorter quarantine, it could arrive while one
tenant had the address and reach the next. The simulation missed that, because its gateways took their state for current and held nothing. Once they knew their staleness, 49 of 1,000 seeds of
`TestOutsideHistories` failed (seed 41: two changes of tenant within 0.15 s). A fragment that one uplink passed to another was also looked up again, and now carries its tenant.

| Option | Result |
|---|---|
| Drop such packets at once | A stalled uplink would lose the replies to a new address again. Not built. |
| A least quarantine of 3 s | Deleting a pool ends it, and the held packet still shortens it. Not built. |
| Drop them all when the uplink acknowledges a release | A resumed uplink gets that query just when it holds the packets of new addresses. Not built. |
| **A reservation has its time, and takes only packets that arrived later** | Chosen. No version can say whether a reservation that the uplink lacked preceded a packet. It depends on two clocks. |
| **An uplink acknowledges no registry version above that of its oldest held packet** | Chosen too, because it needs no clock. It does not cover a packet that arrives after the release. It delays a reuse by at most the hold. |

With both, no seed fails. The other queues of gateways keep the header with its tenant, and those of agents belong to a tenant or to a binding.

## An uplink that reaches only hosts

It could not tell a partition from the failure of every other server, and stayed announced.

| Option | Result |
|---|---|
| Withdraw without a controller | An outage of the controllers would end all inbound traffic. |
| Hosts say whether their frontend is current | The last uplink would withdraw, although it still serves every older address. |
| **Hosts relay the uplink's probe of each silent peer** | Chosen. The evidence is the same as on the direct path, and hosts keep no state. |

An uplink whose reachable hosts are cut off with it receives exactly the messages that it would receive if everything else had failed. In that second case it must stay, so no design of the gateway can withdraw in the first.
The router can tell them apart, so a stale uplink announces with a higher metric, which BIRD exports as the MED.
