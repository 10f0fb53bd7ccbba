# A gateway's CPU time far below capacity

In the full fleet, 14 gateways used 8.2 cores for 220,000 packets/s: 37 µs per packet, against about 5.5 µs at saturation. The roofline is therefore 1.2 cores for
the packets, plus about 0.05 per gateway for the feed. The rest was a wake-up for nearly every packet, and a [liveness answer](../decisions/liveness.md) for most.
All figures here are from a busy 32-core Intel Xeon guest.

## Wake-ups

One of six gateways gets 37,000 packets/s. `fathom-bench datapath --tables paced --cores 4 --ports 200000`, median and range of three alternating runs:

| Worker | % of a core | Added latency p50, µs |
|---|---:|---:|
| Bare forwarder, woken by each packet | 59 (56-60) | 13 |
| Woken by each packet | 88 (88-90) | 20 |
| Woken every 500 µs (kept) | 58 (57-60) | 508 |
| Woken every 1 ms | 52 (51-52) | 1,019 |

Six such gateways use 3.5 cores. The probe follows the previous one closely, so it waits a whole interval; a packet at a random time waits half. Only a worker
with many senders is moderated. A threshold of packets per second would also catch one flow of requests and replies, which then slows below the threshold again.

`workloads/one-gateway.yaml` with 2,000 hosts and 50,000 packets/s took 0.59 to 0.60 cores, against 0.67 to 0.73 in the first release, and 0.57 to 0.64 without
moderation. It cannot show the gain: two simulators send their packets in bursts, which real hosts do not.

## A verdict cache

Commit 48418bd has a cache of 128 MiB per worker, valid per tenant version; its `journal/measurements/gateway-variants.sh` enables it. With 200,000 flows, which all fit
(`--tables changes --ports 400000`), thousands of packets/s as the median and range of three runs, not alternated:

| Changes/s | Without | With |
|---|---:|---:|
| 0 | 204 (185-219) | 187 (152-210) |
| 5,000 | 178 (157-209) | 171 (143-198) |
| 50,000 | 169 (164-180) | 141 (83-153) |

A light flow sends about one packet a second, and most flows belong to tenants that change more often than that. The runs without changes started with a cache that the
preceding ones had invalidated, so they understate its best case. The hit ratio was not recorded. The cache was removed.

## Light flows against Open vSwitch

With AF_XDP, three alternating runs gave 0.59 to 0.62 of Open vSwitch, and the first release 0.64 to 0.67. The goal of 1.0 is missed. The kernel takes about 1.9 µs
in both. Open vSwitch adds 0.4 to 0.7 µs with one flow entry and no authentication; our two tags alone take 0.3, and the cache misses of a lookup among 2,000,000
ports 0.5. The firewall now also judges the opening direction of UDP packets.

Huge pages for the heap were measured again, without sockets: 1,259 (1,214-1,299) ns per packet with them, and 1,257 (1,169-1,356) without. The gateway no longer asks for them.
