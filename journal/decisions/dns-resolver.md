# The resolver in the agent

A guest needs a resolver at an address that it can always reach, and a host knows no names but those of its own ports. The agent therefore terminates DNS, and asks a gateway
a fixed-size question for each internal name. [DNS](../../docs/dns.md) describes the result.

## Decisions

| Question | Choice | Why not the alternative |
|---|---|---|
| Where is the state machine? | In `agent/core`. UDP queries are packets like any other. | In the daemon, simulated hosts would lack it. |
| What turns it on? | `GatewayPool.answers_names`, which a host saves | A field of each port would resend every port at `cluster finalize`. A frontend that filled in the router as the DNS server would break guests of older agents. |
| When is the router the default? | Only if no subnet of the port names a server | Per subnet, a dual-stack guest with its own IPv4 server would get the IPv6 router as an equal second one, which does not know its zones. |
| How is a dead gateway left? | After the liveness timeout of 50 ms. The gateway that then answers is asked first for 5 s. | Without that, each query of an idle host waits for the timeout until the next check. Asking two gateways always would double their load. |
| What is the token? | The clock in microseconds, made unique | With a counter, a late answer from before a restart matches a new query with another name. |
| One TCP stack, or one per port? | One per port, started by its first packet and stopped when idle | In a shared stack, overlapping addresses depend on every lookup using the interface. |
| When is a connection's slot free? | When its state is, at most 2 s after the close | A guest that withholds the last acknowledgement could otherwise keep any number of endpoints. |
| How is the upstream reached? | A new socket per query, and no cache | Shared sockets would save system calls, but leave only the 16-bit ID against forged responses. |
| What does a port without outside access get? | `REFUSED` | `NXDOMAIN` would be false, and forwarders cache it. The cost: musl 1.2.3 waits 5.004 s. |
| What about `db.`, after `db.internal.` has failed? | `NXDOMAIN` from the agent | Forwarding leaks internal names, and `REFUSED` costs musl 5 s for each misspelled name. Now it takes 1 ms. |

## Roofline

All figures are from `BenchmarkDNS` on 3 shared Xeon cores of a machine with a load of 20 to 35, so differences below 15% are noise.

dnsmasq behind a veth pair answers in 19 to 22 µs: one round trip between processes. The agent answers a name by itself in 24 to 26 µs. An internal name needs two round trips, or 42 µs,
and takes 52 to 62. The core's share is 4 µs (`BenchmarkInternalQuery`, with both tags and the test's own sealing), so a hand-written parser could gain less than 7%, and was not tried.
The rest is system calls and wake-ups. Only a cache could remove the second round trip, and it would answer from before a write that is in force.

dnsmasq in a guest on another host, which is what a tenant had before, takes 107 to 125 µs. Those flows used the gateways with one query at a time, and were offloaded with 48.

The worst gaps were TCP and the upstream, at over twice the roofline. Both started a goroutine and a context per query, and a profile showed the growth of those stacks.
TCP now has one reader and one writer per connection. The upstream reuses its goroutines, and dials without a context. Three alternating runs, with 48 queries at a time:

| Path | Agent's CPU µs per query, before | After | Queries/s, before | After |
|---|---|---|---|---|
| TCP | 76, 72, 82 | 59, 58, 61 | 26,200, 27,600, 24,200 | 31,100, 32,500, 30,300 |
| Upstream | 60, 57, 68 | 46, 45, 45 | 27,700, 30,700, 25,600 | 35,000, 36,000, 35,100 |

The latency of single queries changed by less than the noise. What remains is a socket's creation per upstream query, and two more goroutine switches in the TCP stack.

## Cost without DNS

| Figure | Before | After |
|---|---|---|
| Stripped binary, with the DNS library and the TCP stack | 40.4 MB | 43.5 MB |
| CPU time of `fathom version`, three means of 40 | 21.7, 21.3, 22.3 ms | 21.9, 22.8, 23.0 ms |
| An idle agent's anonymous memory | 7.5, 7.6 MB | 7.6, 8.1 MB |
| Its mapped file pages | 29.0, 29.3 MB | 30.9, 31.0 MB |
| `BenchmarkMachine/send_gateway/128` | 725, 699, 756 ns | 745, 719, 713 ns |

A packet pays one comparison of its destination port, and a TCP frame one more of its address. Starting two stacks and connecting them takes 0.6 ms and allocates 380 kB, with 3 cores.

## Floods

In `TestQueryFloodsOfManyPorts`, 30 ports delayed another tenant's queries. All answers shared the host's main socket, and after an outage of the gateways 38,400 queries were pending and being repeated.
Answers now name the port as their destination, which selects its own queue, and the host's pending queries have a shared limit. The other tenant's latency on 2 shared cores, where it is 0.4 to 0.6 ms without a flood:

| Change | p50 in a flood | p50 after a pause of all gateways | Slowest query then |
|---|---|---|---|
| Neither | 7.3 ms | 459 ms | 705 ms |
| The shared limit | 3.0 ms | 4.5 ms | 81 ms |
| The port's queue | 0.7 ms | 1.3 ms | 197 ms |
| **Both**, three runs | 0.4, 0.7, 0.3 ms | 0.5, 0.9, 0.6 ms | 107, 270, 136 ms |

## What failed

The first test with real guests flooded the resolver until it dropped queries. With the race detector and busy cores it never reached 5,000 queries/s. The rate limit is now tested only with the core's simulated clock.

## Open

- The upstream's cache is shared. Always requesting recursion prevents listing it, but TTLs and timing remain.
- The host knows no firewall rules, so an egress rule does not stop a port with a NAT from using the upstream.
- Retries run on the host's timer, and are not charged to their tenant. Ports after a host's first 256 have no queue of their own.
