# Load balancers, public addresses and DNS under faults

A tester who wrote none of the code recorded real guests, with BIRD and two uplinks, on 3 cores of a shared machine. `TestServicesUnderChangesAndFaults` runs 50 changes and faults
on the gateway path and with offload, which makes 1.5 million exchanges in a run. Its clients open TCP connections, keep others open, and send UDP flows to an internal and a public
load balancer. They also use a NAT, a public address and DNS. The steps include outages of the control plane, hosts without a session, a stale uplink, and gateways that start while a backend's host is dead.

| Promise | Record of five runs |
|---|---|
| A failed backend gets no new connection after 3 s, also without a controller and after a gateway's restart. | Holds. The last took 1.5 s for a failed check, 1.8 s for a dead host and 2.6 s for a hung guest. A gateway that started beside a dead host lost nothing. |
| Connections survive additions, drains, moves, and the crash of a gateway or an agent. | No TCP connection broke, also through the NAT and the public address. UDP has the first two open bugs below. |
| Heavy internal flows are offloaded. | Holds. |
| A removal binds like a revocation. | Holds, also with a stale uplink, and while the client's or the backend's host has no session. |
| A reused public address never reaches its former tenant; scenarios of NAT, hairpins, fragments and large DNS answers. | Only the authors' tests with real guests were run, and passed. |
| A DNS answer is that of a version in force or a later one. | Holds in `TestNamesOfALargeTenantDuringChangesAndGatewayRestarts`: 220,000 queries for 20,000 ports, under 11,399 writes and 20 gateway starts. None failed, and the slowest took 154 ms. |

## Bugs

The first run had only UDP flows that were older than the faults, and found nothing. The later ones keep opening flows.

| Finding | Outcome |
|---|---|
| A port became a backend while its host had no session. That host held a share of the new UDP flows of a client that had just moved, until it had one. | Fixed: the final attempt of a search avoids starting backends. |
| A backend was detached for its move. One datagram reached another backend, which answered, and the flow then returned. | Open. It failed 2 of the 3 runs after that fix, and 24 moves with more flows showed it 16 times. The pin's release may arrive after the answer; that is not confirmed. |
| A host without a session missed its backend's removal, and reconnected while the backend was added again. One reply to the outside was lost. | [Fixed](../bugs/balancers/reply-lost-while-a-backend-is-added-again.md). |
| In `load-balancers-faults`, 199 packets were lost in 0.15 s, also of tenants without a load balancer. A gateway had stalled for over 1 s, 5 s after the controllers' restart. | Open. It logged nothing, the generator was on time, and a second run of that seed (47406572) passed. The machine may be the cause. |

The second run also lost 8 datagrams in the 3 ms after a paused uplink resumed. The guarantees allow 1 s for that, so the test now does too.

## Uplinks without a quorum

An uplink that restarts without a quorum now stays closed, because isolation outranks availability. The soak's steps that waited for its routes failed in each run, and were replaced:

| Steps | What they assert |
|---|---|
| One outage of the control plane for each uplink, which restarts twice in it | All former checks, also for the outside's clients, which the other uplink must carry |
| A last outage, in which both uplinks restart | The same for internal clients. No packet from or to the outside passes, and no connection breaks. |
| Each of those outages | The restarted uplink announces no pool, and forwards none of the datagrams that a static route sends to it. It forwards again within 3 s of the quorum's return; 0.5 to 0.7 s were measured. |
| All | No request reaches the guests of a second tenant, which have the backends' addresses and tag. |

## The checks

The pins of the checker, its corrected false reports, the simulation's oracle and the changed unit tests are as strict as the guarantees. Five forged histories passed the checker, and now fail:

| What passed | Now |
|---|---|
| A partitioned backend excused lost openings and public segments for the whole partition. | It has failed after 3 s, like a killed one. |
| A dead backend excused public segments again around the end of its fault. | Only its first 3 s do. |
| Any backend's deny rule or failure excused the lost datagrams of a public UDP flow. | Only a backend that the flow can take does. |

With that checker, `load-balancers-public` passed twice, and once with partitions of hosts in both directions and in each one.

Release 4 can only meet a pin's release and a connection record of format 4 after `cluster finalize`, so neither affects a rollback. Its agent counts the release as `misdirected`, and its client's flow still failed over.
It drops a handoff with such a record as `malformed`. A backend's ordinary connections survived that, and a restart of its agent as release 4.

## On a quiet machine

Six runs with fresh seeds, at the same time on 5 cores each of an otherwise idle 32-core machine. None had the bursts of lost packets of the shared machine.

| Workload | Runs | Result |
|---|---:|---|
| `load-balancers-faults` | 2 | Both passed. |
| `load-balancers-public` | 4 | Two passed. Seed 150902 lost one routed UDP reply, at 23.08 s. Seed 250273 had no violation, but a round trip p99 of 1,515 ms in the 10 s from 18 s. |

Both seeds passed when they were repeated on the shared machine, so neither failure is explained. An earlier run had lost such a reply at 23.04 s, and gateway-3 is partitioned at 23 s. These variants lost no packet:

| Traffic through load balancers | Faults | Runs |
|---|---|---:|
| Only routed UDP, 300 flows of 15 packets/s | 8 such partitions, with and without hosts that lack a session | 2 |
| Only routed UDP, 800 flows | The workload's first five | 2 |
| The workload's | 16 such partitions | 1 |

## After the fixes of connection tracking

These are all runs, in their order, on 3 cores of a shared machine. The workloads had fresh seeds.

| Commit | Run | Result |
|---|---|---|
| b7d11ab5 | The soak | Passed |
| | `load-balancers-faults` 459953242; `load-balancers-public` 952628320, 878864107, 509158320 | Passed |
| 14d59f64 | The soak, three times | Two passed. In the third, a SYN from the last milliseconds of a host's pause reached its backend after the next step had resumed it. The check was wrong, and now allows 100 ms of transit, in a step that is longer by as much. |
| | `load-balancers-faults` 634374178; `load-balancers-public` 302897057 | Passed |
| | `load-balancers-faults` 978626149 | No violation, but it missed the latency promises. The controllers took 8 s to restart, and 62 of one's 168 syncs took over 128 ms on the shared disk. |
| | `load-balancers-public` 583564733 | [A reset before a late handoff](../bugs/balancers/reset-before-a-late-handoff.md) |
| | `load-balancers-faults` 540369217; `load-balancers-public` 312139121 | Invalid and late, without a violation. Tests and the compiler ran on the same cores. |
| edfb6c6f | The soak, three times | Passed |
| | `load-balancers-faults` 515401290, 171521440, 993736236; `load-balancers-public` 812268649, 151269756, 216570295 | Passed, with the clusters' directories in memory. The worst 10 s of the round trip had a p99 of 21 to 78 ms. |
| 239afd23 | `load-balancers-public` 870175515 | No violation, but tenants without a load balancer had a round trip p99 of 1,888 ms in the 10 s from 18 s, when a gateway is paused for 2 s. The cause was not traced. |
| | The soak | Failed. One internal datagram reached another backend in the last millisecond of its client's move back. The guarantees name such a limit, but the cause was not traced. |

The lost routed reply did not return, and stays unexplained. One guess was a packet that a lagging gateway passes to a peer just as their link is cut. It did not show in 72 partitions of a gateway, of which 24 were installed with 8 ms
between their rules. Nor did it in two runs with 212 routed UDP flows, in which four partitions each followed the loss of hosts' sessions by 1 s.
