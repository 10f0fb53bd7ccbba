# Avoiding a gateway that keeps stalling

A gateway on a starved machine stalls for 100 to 800 ms again and again, and is healthy in between. Controllers readmitted it 2 s after each stall, so a quarter of the packets in a pool of four met the next one,
the stable position paused for 150 ms each time, and waits followed it for up to 1 s. At 200,000 hosts, two of 14 gateways had 70% of the slowest samples of the feed.

## Options

| Option | Result |
|---|---|
| Avoid it for 30 s after a second lag | Round-trip p99 of 58, 13 and 96 ms against 168, 64 and 226. It sees no stall below 150 ms, and would avoid a third of a uniformly noisy pool in turns. |
| The gateway measures its own stalls | Not built. It would miss a slow network or tunnel, and gateways of the previous release. |
| Hosts measure it | Not built. Most send under one packet a second. |
| A decaying sum of late time, above four times the others' median | In force p99 of 723 ms, as before. On four saturated cores all gateways had been late together during the bulk load, so the slow one took five stalls or more to stand out. |
| **That sum, without the time in which most are late, above 300 ms plus twice the median** | Chosen |

One number gives the threshold, the hysteresis and the backoff: a gateway that has stalled more decays for longer. One stall adds at most 200 ms, so a single pause or restart changes nothing.
At most a quarter of the pool is slow, which leaves room for a failure, and a slow gateway keeps its rank until another is twice as late. Rendezvous hashing moves only its own share of the flows, in either direction.

A slow gateway is left out of the stable position even while it is current. A wait omits it only while it is late, and only once hosts have had 2 s to leave it. That applies to the rule by which every host has reported the version, since
those hosts refuse its old verdicts. The faster rule still needs every listed gateway.

## Measurements

`gray-only-gateway.yaml --scale 0.02` on four shared cores, before the faster wait rule; p99 in ms:

| | Round trip | Boot | In force |
|---|---:|---:|---:|
| Before, one run | 230 | 26 | 735 |
| After, two runs | 7, 7 | 13, 15 | 526, 417 |

`gray-machines.yaml --scale 0.1` at 30e1d579 on 32 cores of an EPYC guest, alternating with a build that marks no gateway as slow. All six runs passed; p99 in ms:

| | Round trip | Boot | Revocation | In force |
|---|---|---|---|---|
| Without | 170, 215, 189 | 101, 81, 103 | 60.3, 53, 56 | 791, 769, 772 |
| With | 10, 10, 11 | 75, 67, 64 | 58, 57, 61.3 | 736, 725, 747 |

Writes alone had a p99 of 54 to 60 ms there, from the slow leader, which sets that of revocations. Waits follow the frontend that pauses for up to 800 ms.

## What remains

- The first two stalls still delay the packets that meet them.
- Each controller keeps its own sums, and a restarted one starts again.
- A constant lag below 100 ms is one stall, and is tolerated: a distant zone looks the same.
