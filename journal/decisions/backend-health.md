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
