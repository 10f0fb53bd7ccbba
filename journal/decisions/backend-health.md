# The health of backends

## Problem

A failed backend must get no new connection after 3 s, also without a controller. Its process, its guest or its host can fail.

## Options

| Option | Result |
|---|---|
| Hosts report health through frontends, and it becomes a version | Not built. It needs a quorum, and a lost session does not show that a host is dead. |
| Gateways probe the guests | Not built. Each guest would get a probe per second from each of tens of gateways, and each gateway would need a TCP stack per tenant. |
| Hosts probe. A gateway marks a backend that refuses a packet, or whose host leaves the checks on data packets unanswered. | The first design, dropped before it was built. A dead host refuses nothing, and those checks advance only with packets, so a gateway with few connections would lose several at any later time. A refusal also does not say why: a draining or starting backend refuses too, and a mark would move its UDP flows. |
| **Hosts probe. A gateway queries the hosts of the load balancers that it uses.** | One source of marks, which also has the reason for `load-balancer get`. It costs a datagram pair per backend, gateway and second. A refusal only hastens the next query. |

## Details that the bound forced

- Two probes a second apart with a timeout of 1 s detect a hang after 3 s, with no slack. The timeout is 0.8 s, and a contradicting result is confirmed after 0.5 s: 2.6 s.
- A host is silent after four unanswered rounds of 0.2 s. With five, the mark would race with the client's repeated SYN at 1 s when that SYN has started the watch.
- Rounds are counted instead of timed, so a paused gateway marks nothing when it resumes.
- Nothing is saved. A new state is "starting": it refuses new flows, keeps old ones and is not marked. "Healthy" would send connections to a booting guest for 0.5 to 1.6 s, and "unhealthy" would move every UDP flow at each restart of an agent.
- A passthrough backend is probed at the load balancer's address. keepalived then needs no script, since only the master has that address. An appliance need not have it, so a forwarding port is probed at its own.
- gVisor keeps a closed connection for a minute if the guest does not close its end. A dialed one is now aborted after 2 s, like an accepted one.

## Backends without an answer

A gateway took a backend for available until its host had missed four queries. So the start of a watch, a new binding or a pause of the gateway sent 0.8 s of new connections to a long-dead host,
in one of four runs of `load-balancers-faults.yaml`.

| Option | Result |
|---|---|
| Watch every load balancer from the start | Not built. Each gateway would query every backend in the cluster, and new bindings would still lose packets. |
| Prefer the backends that have answered | Not built. The first packet has none, and public UDP flows would move at each start of a watch. |
| **Hold the packets for a backend until its host answers or is silent** | Chosen. The first packet triggers the query, so a live host costs one round trip, and a dead one 0.8 s instead of the packet. Pinned segments do not wait. |

A host without a session answered "starting" for a port that it lacked, and held that port's packets for 1 s each. It now answers "missing", and refuses a guest's unanswered flow at once.
After 0.8 s that becomes a mark, which only packets without a pin follow. An immediate mark would move public UDP flows in every ordinary move of a backend.

## Cost

With HTTP checks of 40 guests, an agent used 2.0 to 2.5% of a core instead of 0.8%, and 6 MiB more.

## What real guests found

| Finding | Change |
|---|---|
| A client's second connection from one source port, to another address of the same backend, timed out while the first was open. The design dropped it on purpose, but Linux reuses source ports across destinations. | The guest sees the remote port XOR one of 15 masks. Four bits of the entry's record hold the mask's number, so it survives a crash and a move, and needs no second index. Rewriting the source address would have hidden the client. Refusing the SYN would not help with one backend. |
| The API accepted the path `/%zz`, which no probe can request. | It is refused. |
| For 5 s after a backend's move, it drops segments that it has no entry for. The resets of another, removed backend's connections therefore took 7 s. | None: a refusal could reset a connection whose entry is in transit. |

## Beside HAProxy

The goal was twice HAProxy's rates, and the [results](../../docs/performance.md#load-balancers) are 1.8 and 1.7 times. On shared cores the limit is the path without any load balancer, at 1.9 and 2.0 times.

The first run had 4.1 Gbit/s, against 5.6 without a load balancer. Its profile showed the copy of each run of replies, with its page faults and garbage collection.
Rewriting in the datagram's buffer raised that share from 74% to 93%; the two figures are from different runs on a noisy machine.

Connections remain 13% below the limit. The likely cause is that each SYN crosses a gateway, which was not profiled separately. Avoiding that needs the backends and their health on the client's host, so each change of a backend would reprogram its clients.

## Open

- A connection with a port alias is delivered packet by packet, and a router's ICMP error about it reaches the guest with the real port.
- No figure is from a quiet machine or from separate hosts, and no run had more than 40 backends.
