# Checking public addresses, NAT and DNS under faults

Status: built. [The benchmark](../../docs/workloads.md#the-outside) has the fields, and [the guarantees](../../docs/guarantees.md) the rules.

## Problem

Public addresses and NAT had tests with real guests and a seeded simulation, but had never run as processes under load and faults with a verdict.

## Design

| Question | Options | Choice |
|---|---|---|
| What is the outside? | BIRD and sockets in a namespace; or a TUN device in each uplink's namespace, behind which the harness polls table 200 | The second. It knows which uplink each packet took, so only that uplink's faults excuse a loss. It forges sources without raw sockets. The guests' tests cover BIRD. |
| How are translated addresses recorded? | More columns in every history; or an event for each pair of addresses, whose ID is the outside's port ID | The second. The tables and every other history are unchanged. |
| Who plans the changes? | The static plan; or a driver that draws from the current state | The second, because the system selects the addresses. A seed fixes only the random streams. |
| When does a tenant stop holding an address? | At its deletion; or when another tenant has received it | The second. A stale uplink and a stale host may rightly serve it in between. |
| Where do an inbound packet's versions start? | It has no source host. | At the destination host's report, or the last `in_force`. |

The outside is one more receiver of the reference model, and `findVerdict` takes a predicate. A load balancer needs a verdict with several receivers, and `mappings.go` already follows one connection across flows and moves.
A history with an outside is judged in one partition, because one flow reaches several tenants.

## What the runs found

| Finding | Seen as | Fix |
|---|---|---|
| A moved port sent before its handoff. A UDP flow left with another NAT port and then returned to the first, and segments and replies were dropped. | 35 violations in the first run, which had no fault | Such packets wait for the handoff, for up to 500 ms. |
| A reply to a public address reached the new host before the handoff. | 1 violation in three runs of random faults | It waits too. |
| A handoff that arrived seconds late replaced running mappings, and took ports from new connections. | 3 violations when cut-off hosts returned | After 1 s, a port in use stays. |
| A handoff between the 500 ms of the wait and that 1 s still replaced a running mapping. | 1 violation in each of two of four runs; none in the next five | Both limits are now one constant. |
| A stalled uplink dropped queued packets, and one that reached only hosts stayed announced. | 1,197 violations with six short pauses | [Stale uplinks](stale-uplinks.md) |
| A gateway without an uplink, cut from the other gateways, lost every outbound packet of the hosts that kept it. | 466 violations in 9 s | It returns the packet to the host once. |
| An uplink that was cut from the whole underlay announced the pools forever, because it withdrew only for a current peer. Reading found this. | 11,685 violations in 9 s | It probes up to 128 hosts, and withdraws if none answers. A last surviving server therefore stays. |
| The outside could forge a tenant's own public address. | 146 violations in 6 s | A routing rule admits a pool's sources only from the uplink's own device. Packets between public addresses never take another path. |
| An outside path that failed with a carrier lost outbound packets. | Known | Only the speaker can detect this: the gateway has no peer that must answer it. It now follows the default route that BGP and BFD remove. Closing the uplink instead would let one failed IPv6 session end IPv4 too. |
| A segment without an entry hung for 10 s after each restart of the agent. | The test of the idle timeout took 17.5 s, and now 4.2 s. | Only a port that has moved waits. |

Three errors were the checker's: it cached verdicts across tenants, it required delivery to a cut-off host that could not know an address, and it charged a packet that such a host had held to the host that later received it.

## Builds without a safety condition

Each is one run of 6 to 20 s. "Stale" means that an uplink and a third of the hosts receive no changes for 9 s.

| Removed condition | Run | Violations |
|---|---|---|
| Reuse waits for every uplink. | Stale | 372 of isolation; only 6 in `public-addresses-faults` now that the stale uplink withdraws after 3 s |
| A restarted uplink opens only with its saved version. | Every server fails except a stale gateway, from which the uplink restarts | 485 of isolation; none with the condition |
| Shard 0 gives the address to the tenant, with all later checks of the peer | Stale | 1,470 of isolation |
| No packets between tenants | No fault | 584 of isolation |
| The source resolves to the outside, and the pool allows it. | No fault | 156 of enforcement |
| A NAT packet is conditional, and needs its mapping. | No fault | 483 of enforcement |
| The host checks an inbound packet's version. | Stale | 40 of enforcement. None at first, when a rule denied only one port. |
| Blocks are disjoint. | No fault | 16 of durability |
| An entry's record has its NAT port. | Stale, with crashes | 495 of delivery and autonomy |
| Each tenant has its own inbound queue. | Flood | 4,235 of delivery |
| The wait for a handoff | No fault | 15 of delivery |
| A name is resolved in the caller's tenant. | No fault | 2,077 of isolation |
| A proposed port is in the sender's block. | `public-addresses-stale` | 99 of enforcement. None with one NAT per tenant, because the packet is then one that the host's version permits. |
| A gateway that is behind answers no name, and the host checks the answer's version. | `public-addresses-stale` | 1,135 of enforcement. None until the current gateway stalled, because no host with a later version asked the stale one. |

The barrier against a delayed attachment was not removed: the harness cannot delay one write inside a controller.
The run of the second row destroyed every current copy of the state, so the checker also reported losses that no design can avoid: 5,555 once uplinks needed a quorum, none of isolation.
`public-addresses-stale-restart` therefore keeps the second uplink running, and only cuts its feed from the other gateways. The checker must then find no loss either. It has no violation, and 255 of isolation if an uplink opens without its conditions.

## Figures

Three shared cores ran the cluster and the harness. Times are in ms.

| Workload | New public address: p50, p99 | Boot: p99 | Violations |
|---|---|---|---|
| `public-addresses`, three seeds | 9.8, 17.9; 10.2, 15.6; 10.4, 39.3 | 17.4; 18.3; 18.4 | 0 |
| `public-addresses-flood` | 10.9, 70.5 | 39.2 | 0 |
| `public-addresses-faults`, four seeds | p99: 48.1 and 124.5; 448.6 and 433.4 in two runs that were invalid, because tests shared the cores | 513.7; 226.7; 46.8; 481.4 | 0 |

The probe starts when the write returns, and repeats every 5 ms, so the figure is that of a boot plus the commit in shard 0.

## What remains

- The checker has no ICMP, fragments, packets between one tenant's public addresses, pool settings or upstream DNS. It does not see the private port to which a reply was translated.
- The outside runs only in a local cluster, and the harness has no watchdog and no fault of the outside link.
