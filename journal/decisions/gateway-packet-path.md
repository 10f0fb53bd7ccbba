# The gateway's packet path

The roofline is a bare forwarder with the same I/O: about 6 µs of kernel time for each packet of a light flow on loopback. The goal of 80% of
its rate leaves 1.5 µs for authentication, parsing and a lookup among 2,000,000 ports.

Figures are from `fathom-bench datapath` (docs/gateway.md) at commit 87e5712 on a 32-core AMD EPYC guest, whose other cores ran other benchmarks.
They are the median and range of three alternating runs, in thousands of packets per CPU second on one core.

## Each gain by itself

`journal/measurements/gateway-variants.sh`, as of commit 4feb2a7, builds the gateway with one optimization removed. The `few` cases had 200,000 ports loaded.

| Optimization | Case | Without | With | Gain |
|---|---|---:|---:|---:|
| Batches of 64 (`recvmmsg`, `sendmmsg`; prefetching needs them too) | many-small | 81 (80-85) | 139 (126-151) | 1.7x |
| Prefetching a batch's lookups together | many-small | 118 (110-119) | 139 (126-151) | 1.2x |
| Heap in huge pages | many-small | 129 (124-144) | 139 (126-151) | within noise |
| `UDP_SEGMENT`, grouped by destination | few-small-8 | 209 (149-220) | 1,451 (1,134-1,486) | 6.9x |
| | few-full-8 | 168 (164-188) | 725 (705-743) | 4.3x |
| One decision for a run of equal packets | few-small-8 | 1,016 (753-1,021) | 1,451 (1,134-1,486) | 1.4x |
| Hashing a long packet's tail once | few-full-8 | 556 (525-653) | 725 (705-743) | 1.3x |

A lookup is a chain of cache misses, and Go has no prefetch instruction. `model.Prefetcher` advances the chains of 64 packets one link at a time with plain loads,
which takes user time from 2.6 to 1.4 µs. Its first version left the tenant in a Go map, which was 16% of the profile, and did not follow routes. Fixing both took
`BenchmarkForwarder/many-small` from 2,601 (2,027-2,784) to 1,616 (1,407-2,087) ns, on a heavily loaded machine. A verdict cache was not built:
1,000,000 light flows would miss in it as they do in the tables.

Light flows reach 76 to 84% of the bare forwarder, depending on the set of runs, and 72% at full size. Four fifths of the time is the kernel's, which
only [AF_XDP](af-xdp.md) reduces.

## A second attempt at the two goals

Nanoseconds per 64-byte packet, rounded from profiles of commit 8a9a50b on a shared machine:

| Part | Light flows, loopback | Runs of 32, veth |
|---|---:|---:|
| Kernel, in the worker: receiving, sending and delivery | 5,400 | 900 |
| Kernel, in the device's receive thread | none | 1,050 |
| Two GMACs | 200 | 170 |
| Prefetching about 21 cache lines | 380 | 0 |
| Firewall rules | 320 | 0 |
| Other lookups, parsing and queueing | 240 | 120 |
| Total | 6,540 | 2,240 |
| What the goal allows | 6,450 | 1,470 |

2x Open vSwitch is out of reach on a veth pair, because the kernel's part alone exceeds it. For light flows these were tried, each in alternation with its predecessor.
Nanoseconds are the median and quartiles of 41 paired samples of the path without sockets; rates are thousands of packets per CPU second.

| Change | Gain by itself | Kept |
|---|---|---|
| Scanning rules without branches, with a summary of their ports | 109 (78-134) ns of 1,387 | yes |
| `As4` instead of `As16` for IPv4 addresses | 25 (-1 to 64) ns | yes |
| Taking a busy socket out of epoll, whose wait queue the kernel locks for each datagram | 127 (119-133) to 135 (125-147), with 200,000 ports | yes, also in the bare forwarder |
| Scanning up to 64 rules | 38 (-18 to 82) ns, but [slower when warm](rule-lookup.md) | no |
| Prefetching a hash entry's second cache line; no loop over a record's lines; not prefetching rule terms | none | no |
| Reading 256 datagrams at a time | 137 (127-152) to 155 (136-183), all in the kernel. Probably more packets share a message to one of the 1,024 sinks, which 200,000 hosts would not allow. | no |
| `napi_defer_hard_irqs` and `gro_flush_timeout` on the veth device (heavy flows; not alternated) | none | no |

Together they are within the noise of the whole benchmark. In three sets on an idle machine, many-small had medians of 125, 153 and 146 before, and 117, 158 and 144 after,
which is 70, 80 and 68% of the bare forwarder. Two sets on a shared machine went from 74 to 78% and from 75 to 81%. The goal of 80% is not reliably met.

These runs also found a cost of starting the [queues per tenant](gateway-fair-queueing.md) at a quarter of the socket instead of half. The 4,096 packets in flight of
few-full-32 exceed that, and on loopback it fell from 904 to 406. With `backlogFillRatio` at 0.33 it went from 310 (251-320) to 678 (574-760) on a shared machine. The value is still 0.25.

## Changes during forwarding

Workers and the feed share one read-write lock. The feed took it once per batch, and each acquisition put the workers to sleep. Now frames that arrived
together share one acquisition of up to 500 µs, and long batches are split. With two saturated workers on a heavily loaded machine, one run each, the longest
feed lag fell from 573 to 60 ms at 5,000 changes/s, and from 420 to 72 ms at 50,000. A second copy of the replica would remove the lock, but not fit in 600 MB.

At 50,000 changes/s the longest delay of a packet is now 2.2 (1.2-3.8) ms, and with 1,000-operation changes 1.7 (1.5-4.9) ms. Deleting a tenant is still one
pause that grows with its ports; it was not measured.

## Start and memory

A gateway was 390 MB after loading, but 709 MB in a full-size cluster: the feed's garbage doubled the heap before each collection. The replica has few
pointers, so the collector now runs at 25% growth.

A start takes 1.7 s on one core and 0.74 s on four over loopback, but took 2.9 s between machines. A source encoded the whole snapshot before it sent the first
byte; it now sends chunks as they are encoded. That change was not measured by itself.
