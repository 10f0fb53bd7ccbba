# The packet path of load balancers

Status: built. [The manual](../../docs/load-balancers.md) has the behavior, [the packet format](../../docs/packet-format.md#load-balancers) the header, and [backend health](backend-health.md) the probes and marks.

## Problem

A connection must keep its backend while backends are added and drained, and while gateways fail. Gateways must keep no per-flow state, a removal must bind like any
revocation, and a tenant without load balancers must pay nothing.

## Who remembers the backend

| Option | Result |
|---|---|
| A table in each gateway | A lost gateway, or a rehash by a router, breaks the connections that a change has displaced. Rejected. |
| The client's host selects | It would need the backends, so each change would reprogram every client. Rejected. |
| **The client's entry names the port that answered (a pin). Without a pin, the backends' hosts are asked in the order of a rendezvous hash.** | Chosen. Both use the connection entries that exist, so they are saved, handed over and expired by existing code. |

A host cannot tell a load balancer from a router, so it pins every connection whose answer is `forwarded`. The pin uses the destination field of format 1, which every other
destination overwrites. Replies are in format 1 too. A client on an agent of the previous release therefore works like an outside one: through the gateways, and without a pin.

## Where the address is rewritten

| Option | Result |
|---|---|
| The entry has the guest's addresses, plus the load balancer's | An IPv6 address does not fit the 52-byte record, so the connection file and the handoff would need a new format. Rejected. |
| **The entry has the addresses of the underlay** | Chosen. No record changes, and passthrough is the same code without the rewrite. A reply costs one more lookup per run, and only from a port number that a load balancer has. |

The first version copied each run of replies to rewrite it. `BenchmarkBackend` (32 full segments, sealed) took 27.8 µs and 50 kB against 10.9 µs without a load balancer. Rewriting the copy
that sealing makes anyway gave 15.1 µs against 13.7 µs in one noisy run, and is outside the host's lock.

## Holes in the first design

The seeded simulation found those marked with an asterisk.

| Hole | Fix |
|---|---|
| 15 attempts need 30 hops, and the limit is 16. | A refusal takes back the gateway's hop. Only a restart of the attempts counts. |
| Restarting the attempts at each new version starves a tenant with many writes, and a new mark shifts the order without any version. | The refusal names its backend. The attempts restart if that is not the previous candidate. The simulation showed that this misses some changes of order, so a new version restarts them too, within 8 hops. |
| With 15 unhealthy backends ahead of it, a segment never reaches its own. Skipping them loses their connections. | A segment takes the available, unhealthy and draining backends in turn. |
| A gateway that lacks a new backend takes its pin for that of a removed one, and another backend resets the connection. It also drops the backend's replies as spoofed. | The entry keeps the version of the first answer, in a field that was unused by then. A gateway that cannot honor a pin waits for that version. The packet's own version stays, so routers' flows wait for nothing. |
| * A port that leaves one of two load balancers on an address still got its packets by a direct rule, and still sent its replies, while only its own host lagged. | Gateways check a reply's source port, and direct rules have only the backend's services. |
| A UDP flow never ends, so its pin would keep it on a failed backend. | Only TCP follows a pin there. |
| * A SYN or first datagram that is repeated across a change reaches two backends. The second answer moved the pin, and the second entry took a public connection's segments. | The pin ignores a second SYN-ACK, and [another backend's datagrams](#late-answers). A half-open entry takes only a segment that acknowledges its own SYN-ACK. |
| * That second entry also took the connection's ICMP errors, and a duplicate SYN made the first one refuse the acknowledgement. | An error must quote the entry's sequence number, which outlasts a duplicate SYN. |
| A closed entry takes the segments of a later connection with the same ports on another backend. | It takes only those near its sequence number. |
| * Dropping unknown segments for 5 s after a move stalls every public connection whose attempts pass that backend. | The host refuses them with `held`, and only the final attempt drops. |
| A moved guest's reply without its entry leaves with the port's own address, and the client resets the connection. | It waits 0.5 s for the handoff, and TCP is then dropped for up to 5 s. The simulation showed that a restart must start those 5 s again. |
| An agent that restarts is silent, so another backend resets its public connections. | A segment tries the silent backends last. Trying only a silent first choice missed the displaced connections. |
| * A stale gateway's final attempt kept a SYN on a backend that had since begun to drain. | A returned opening selects again if its backend drains. |
| A new backend whose frontend stalls would hold its share of all packets. | Its host refuses what another backend can take, also while it lacks the port itself. The benchmark's checker found that case. |

`policy.Dependency` needed no field for the load balancer: each change of a port's load balancers also puts that port, which invalidates its direct rules on both hosts.

## Late answers

The first oracle [excused](../measurements/review-of-the-balancer-checks.md) moved clients, agents' outages and late answers. Without those excuses, 10 of 300 seeds failed.

A client's host must follow the successor of a failed backend, but not a late answer to a datagram from before the pin. The two packets look the same.

| Option | Result |
|---|---|
| Follow another backend after 1 s of the old one's silence | Each failover left the flow unpinned for 1 s. |
| Follow it from 1 s after the pin | A resumed host took flows from healthy backends: seeds 49 and 98. |
| Follow it if the last request is unanswered | Not built. A late answer can arrive within a round trip. |
| The backend echoes that the gateway passed over a pin | Not built. A reply's header has no free bit, and after two failovers a bit would not say which pin. |
| **The gateway that passes over a pin tells the client's host, which then pins the next answer** | Chosen. It needs no timer, and costs one message per datagram until the first arrives. |

The first version also released a pin at the refusal of an unanswered datagram, which can be as late as an answer: 12 of 300 seeds failed. Only a packet of an answered flow now causes a release.

The causes in TCP, in the order in which the seeds showed them:

| Cause | Fix |
|---|---|
| A moved client's host took a second SYN-ACK for the first. | Only the answer to a SYN that the entry has seen sets a pin. An imported pin counts only if the guest had acknowledged it. |
| A second backend's half-open entry lost its sequence number in a restart or a move, and then took any segment. | Its record keeps the high 15 bits, above the idle time, which needs only 17. Refusing until the guest repeats its SYN-ACK would have cost the true backend 1 s. |
| A segment without a pin was dropped at the first backend whose rules denied it: 3 of 500 seeds. | It skips that backend. The final attempt then reset denied connections, in 2 of 1,000 seeds, so it drops them. |
| A lagging gateway lacked the backend of a segment that had no pin, or whose restarted host had lost the pin's version: 1 of 500 seeds. | The final attempt waits in the queue of denied packets until the state is current. After 2 s it is dropped, so without a controller such connections time out. |
| A client that returned to a former host found its unanswered SYN there, and a late handoff overwrote a half-open entry's number. | An acknowledgement of the guest also ends the wait for a SYN-ACK, and a merge keeps the number. |
| A new mark moved a backend ahead of a segment's attempts without changing the last refuser's rank. `load-balancers-public.yaml` lost one segment just when marks changed; this cause is from reading. | For one or two rounds after a change of marks, the attempts start again before the final one. |

## Evidence

`TestBalancerHistories` runs TCP and UDP, IPv4 and IPv6, fragments, ICMP errors, passthrough, a next hop, a public address and backends that reach themselves. Its oracle has only the API's results, and does not know the hash.
Of the seeds 1 to 3,000, all but 2774 pass, in which a moved client's datagram misses its backend for an unknown cause. `TestRemovedCheckIsCaught` removes each of the 14 conditions in `balancerMutations`, and the seeds up to 26 catch them. A direct rule of a route that ignores its backend needed 45 seeds, which is too slow to keep.
`held` in a refusal, and the pin of a packet whose backend has left the host, change the outcome too rarely, so unit tests have them.

## Speed

Nanoseconds per packet of a tenant without load balancers, before and after, on 3 cores of a shared machine. The two builds ran alternately.

| Benchmark | Best | Median | Worst |
|---|---|---|---|
| `BenchmarkForwarder`, `few-small-1` (3 runs) | 737, 741 | 762, 782 | 834, 830 |
| `BenchmarkForwarder`, `few-small-32` | 304, 319 | 347, 325 | 366, 371 |
| `BenchmarkForwarder`, `many-small` | 1,462, 1,163 | 1,497, 1,391 | 1,520, 1,561 |
| `BenchmarkMachine`, `receive_gateway/128` (60 runs) | 291, 289 | 440, 450 | 517, 496 |
| `BenchmarkMachine`, `receive_direct/128` | 329, 337 | 486, 491 | 556, 578 |
| `BenchmarkMachine`, `send_gateway/128` | 460, 474 | 674, 693 | 954, 1,005 |
| `BenchmarkMachine`, `send_direct_reply/128` | 406, 438 | 606, 632 | 851, 904 |

A gateway differs by less than the noise: it parses a packet again for a selector only after the lookup has found a load balancer. The medians of a host are 1 to 4% higher, once per run of packets.
Sending was at first 9% slower, because the pin had enlarged a structure that four calls copied. It is now passed by pointer.

`BenchmarkSelectBackend` includes the lookup of the path:

| Backends | Pinned | First attempt | Second attempt of a segment |
|---:|---:|---:|---:|
| 8 | 344 | 405 | 708 |
| 256 | 347 | 1,399 | 8,221 |

A first attempt looks up only the backends whose score beats the best so far. A later one needs each backend's class; a list of the draining ones would avoid that.

## What remains

- A client that has moved has no pin until its handoff. A UDP flow that two backends have received can then change between them.
- A UDP flow stays pinned to a backend that has moved to a host without a session, and waits there.
- Until its handoff, a moved backend takes a connection's replies for those of a new one to its own address with the same ports.
- A public UDP flow follows its first choice, so it moves when that changes or drains.
- A segment without an entry costs a round trip between a gateway and [each backend's host](../bugs/balancers/segment-misses-its-backend-after-growth.md), and the attempts 2 to 15 look up all backends. A flood of those is bounded only by the tenant's share of the gateway and its limit of returned packets.
- The fragments of an answered UDP flow from an agent of the previous release lack the source port, and may go to another backend than its whole datagrams.
- The simulation has no health checks, waits or agents of the previous release.
