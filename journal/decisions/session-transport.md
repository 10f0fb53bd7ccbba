# How version messages travel

[Group ticks](group-ticks.md) replaced these datagrams.

Every host gets up to one version message per interval and answers it: about 1,000,000 exchanges a second in the full fleet. A bare exchange costs a server
about 23 µs on TLS and 11 µs as an encrypted datagram on this machine type, so 6,700 hosts at 200 ms need at least 0.77 or 0.37 cores.

## TLS against datagrams

Both are built (`--version-transport`). One 30 s run each at scale 0.1 on real machines: 3 frontends and 5 simulator machines of 8 cores, 2 ms round
trip, and a network tunnelled in userspace that carries about 100,000 packets/s per machine behind a device queue of 2,000 packets.

| | Frontend cores | Simulator cores | p99 boot / revocation / version / offload, ms | Tenant packets lost |
|---|---:|---:|---|---:|
| TLS, about 3 packets per exchange | 5.85 | 12.3 | 133.3 / 42.3 / 261.4 / 226.1 | 232, in device queues |
| Datagrams, 2 packets | 3.66 | 11.1 | 41.5 / 17.4 / 227.1 / 84.7 | 0 |

Datagrams are the default. One that is not acknowledged in 400 ms is repeated on TLS, and the session then avoids datagrams for 125 ms, eight times longer
after each further timeout. A host whose UDP is blocked thus meets at most five timeouts in its first two minutes.

## Bursts

With datagrams, frontends still dropped tens of thousands of their own packets at the device. The code had four sources of bursts:

- A host's next message was due one interval after its last. Any stall therefore grouped the hosts that it delayed, permanently. Each host now has a fixed slot.
- One change woke all idle hosts of a tenant. Now 128 per slot are woken, and the rest wait for their own.
- All hosts checked their connection with a TLS message at the same moment, every 5 s. Now each does so every 15 to 30 s.
- Nothing limited a backlog. A token bucket now allows 400 timed messages or 900 slice changes at once.

A window on unacknowledged datagrams was rejected without building it: partitioned hosts would fill it for all others.

## Wake-ups

A quarter of the profile was the Go scheduler: each arriving report woke a thread, and each 16 messages woke a worker. One goroutine now reads reports and
sends a slot's messages in one wake-up, and its socket is in no epoll set. The scheduler fell to 8%, and `sendmmsg` is 45%.

`workloads/one-frontend.yaml --scale 0.0335` (6,700 hosts, 200 ms), slots and the single wake-up together, one run each:

| Machine | Frontend cores, before / after | Version p50, ms | Version p99, ms |
|---|---|---|---|
| Quiet, 32 cores | 0.89 / 0.57 | 87 / 107 | 210 / 211 |
| Shared, 12 cores | 1.02 / 0.74 | 91 / 104 | 217 / 213 |

The median is worse because a host now counts as idle after two intervals, not one.

## Falling back to TLS by accident

At scale 1 and 50,000 changes/s, 11 of 19 million version messages went over TLS, although only 830 datagrams timed out. Two paths could cause that; the
counters do not separate them. A message used TLS if an earlier one was unacknowledged, and TLS made the next acknowledgement later still. And each change of a
gateway's state sent the pool to all hosts. Now a version waits for the acknowledgement, and a pool change is prompt only for hosts that have the gateway
among their first three. In the next run 92% were datagrams.

Heartbeats to idle hosts stay on TLS, at two packets each. As unacknowledged datagrams, one loss would exceed a host's silence timeout.
