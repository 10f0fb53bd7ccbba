# Where a frontend or gateway takes the feed from

## Problem

A subscriber took all shards from one source, and had a second connection to every controller for acknowledgements and queries.

- No controller has all shards once they are placed.
- A frontend that was cut from the controllers got the feed from a peer, but no read barrier, so an agent that restarted there reported nothing.
- Gateways in that position stayed current but could not acknowledge, so all versions stopped. Gateways served no feed to each other.
- Each gateway sent up to 200 acknowledgements a second to each controller.

## Decisions

| Question | Chosen | Alternative, not built |
|---|---|---|
| Who has a shard? | Heartbeats on a standing link to each controller offer shards, with index and staleness. A move is one message. | Read the placement from the system shard. That says where a replica should be, not whether it works, and needs a dial at each failure. |
| When has a source failed? | It is 60 ms late with an index that another has offered. That covers silence, delay and a lost quorum alike. Time that the subscriber spends applying or stalled is not counted. | A shorter silence timeout, which misses a slow source. |
| How does a cut member reach a controller? | Another member copies the bytes of an end-to-end TLS connection, for up to three hops. Barriers, acknowledgements and queries need no code of their own, and a relay cannot reorder or forge them. | Forward each kind of message. A relayed barrier would need its own proof that it began after the request. |
| Who computes the stable positions? | Every controller does, from reports each 50 ms. Frontends ask one controller for prompt ones, and only that one asks the gateways for prompt acknowledgements. A wait asks for the one index that it needs. | Acknowledge only to the shard's source, and let controllers exchange minimums. That adds a hop, and by count saves no messages with 6 gateways. |
| What does a shard without a quorum stop? | A restarted host gets its slice with a list of unread shards, and withholds only those tenants' reports. | Omit those tenants from the slice, which would end their flows. |

A restarted host used to stamp its slice's version at once. With all gateways behind, that stopped its flows. It now stamps the stable version, and delays
its report instead.

## Results

`go test -bench FanOut ./internal/replication/link` against the same benchmark at `4feb2a7`: ten subscribers, both ends together, three alternating runs on 8 cores of a busy machine.
A flush is now one frame, applied by the goroutine that read it, and one timer wakes all streams. These three were not measured one by one.

| Changes/s | Cores before | Cores now | p50 before, ms | p50 now, ms | p99 before, ms | p99 now, ms |
|---|---|---|---|---|---|---|
| 5,000 | 0.51 to 0.54 | 0.43 to 0.46 | 1.3 | 1.3 | 2.8 to 3.0 | 2.7 to 4.7 |
| 50,000 | 1.59 to 1.66 | 0.92 to 1.10 | 1.7 | 1.5 to 1.7 | 3.5 to 3.6 | 3.2 to 7.1 |
| 150,000 | not run | 2.0 to 2.2 | | 1.9 to 2.2 | | 4.7 to 11 |

`go test -bench Follow ./internal/replication/follower` applies 365,000 to 519,000 port creations a second, without a frontend's or gateway's own work.
The saving from fewer acknowledgements was not measured by itself.

Worst 10 s p99 of boot, revocation and version, in ms, over all faults of one run on those 8 cores. The windows have only 100 to 200 boots.

| Workload | Result |
|---|---|
| `partitions.yaml --scale 0.01`: a whole role is cut from the controllers, and agents restart | 129, 171, 352; no violation |
| `faulty-controller.yaml --scale 0.02`: twelve kinds of fault | 235, 282, 263; no violation |

## What went wrong

- The first version replaced any link that was silent for 150 ms. On a starved machine that ended running queries, and a gateway with one core restarted its
  snapshots again and again. A link along the same path, or one that carries the first snapshots, now gets 1.5 s.
- In the run with controller faults, `in_force` took up to 4 s. A controller that reached no frontend waited 2 s before it said so, which fits the
  times of 2 and 4 s. It now answers `unavailable` after one round.
- One log of 128 MiB for all shards let a cluster with one shard keep eight times as much as before. The limit is now 16 MiB per shard, pooled, up to 128.
- A member judged a link by its frames alone. When only its outbound packets were dropped, frames kept arriving until the controller's congestion window was
  full, and a tunnel replaced the link only after up to 1.1 s. Heartbeats now say when requests are overdue.
- The harness routed all packets of an impaired process through its TUN device, also those that the fault did not select. In one run of
  `partitions.yaml --scale 0.02 --seed 394310575` that device dropped 4,523 packets, and the outbound partition had a boot p99 of 5.9 s. With only the selected
  packets routed there, and the previous change, the same fault gave 127, 87 and 254 ms. Both runs were invalid for late packets, 2.8% and 1.02%.
  The previous change alone gave 160, 54 and 191 ms, but the device then dropped 45,184 packets and the run had 3,703 violations, which began while the
  gateways were cut from the frontends. A shorter run with neither change and no drops gave 292, 310 and 642 ms.
