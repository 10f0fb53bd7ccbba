# The version interval

[Group ticks](group-ticks.md) replaced these schedules.

A change that leaves a host's slice alone reaches it with the next coalesced message. The interval sets both the version latency and the control plane's
largest cost.

## One interval for all

`workloads/one-frontend.yaml --scale 0.0335` (6,700 hosts) at commit `3a4b575`, one 15 s run each, side by side on a 32-core machine that had some CPU steal:

| Interval and transport | Version p50 / p99, ms | Frontend cores | Simulator cores |
|---|---|---:|---:|
| 80 ms, datagrams | 48 / 97 | 0.90 | 2.78 |
| **160 ms, datagrams** (default) | 86 / 176 | 0.68 | 2.31 |
| 320 ms, datagrams | 162 / 333 | 0.55 | 2.01 |
| 160 ms, TLS | 87 / 176 | 1.52 | 3.09 |

On one machine p99 is the interval plus about 16 ms. CPU grows much less than the message limit does, partly because at this scale many hosts have no news in an interval.

The first default was 200 ms. At scale 1 on real machines it gave a p99 of 290 ms, and 264 ms without the first 5 s, against a goal of 250. So the default is 160 ms.
The next run had a p50 of 135 instead of 149 ms, but a p99 of 323 ms, set by one slow machine ([reconnect-storm.md](reconnect-storm.md)).

Sending one interval after the first pending change, instead of in a fixed slot, would need fewer messages. It was not built: it moves the median up to the p99.

## Small clusters

With 50 hosts, a fixed 200 ms gave a p99 of 216 ms to save a few messages. The interval became 1 ms per connected host, from 20 ms up to the flag's value. A different
workload on 50 hosts then had a p50 of 12 ms. It is now 0.25 ms per host, from 2 ms ([OVN comparison](../measurements/ovn-comparison.md#the-reports-delay)).

## High change rates

The interval doubles at 20,000 changes/s and triples at 40,000. Together with reading the feed ahead, on 10,000 hosts and two frontends at 50,000 changes/s:

| Commit | Changes/s saved | Boot p99 | Version p50 / p99 |
|---|---:|---|---|
| `3a4b575` (invalid run, with CPU steal) | 39,479 | infinite | 4,060 ms / infinite |
| `6e7dc10` | 50,028 | 122 ms | 141 / 501 ms |

Other roles changed between those commits too. The cost is that one tenant above 20,000 changes/s lengthens every tenant's interval. At 15,000/s
(`flood.yaml --scale 0.05`) both commits had a p99 of 175 ms.

## Three classes of versions

One interval for all could not suit both sizes of frontend tier. In the full fleet, 45 frontends used 36 cores at 160 ms. Twelve were overloaded at 160 ms,
and at 1 s used 10.5 cores, but then `rule create --wait` took 1.1 s. The rules above were therefore replaced: small tenants' versions and awaited
versions are sent at once, and the rest shares an eighth of each core. That gives 140 ms for 4,400 hosts on 4 cores, and 700 ms for 11,100 on 2.

`workloads/one-frontend.yaml --scale 0.055` (11,000 hosts, two loops), one 20 s run on 8 cores of a busy machine:

| p50 / p99, ms | Small tenants | Mid-size | Largest (2,200 ports) |
|---|---|---|---|
| Version | 12 / 42 | 179 / 649 | 245 / 659 |
| In force | 16 / 57 | 25 / 83 | 38 / 65, of 10 samples |

A host's next message is again due one interval after its last, with jitter in place of the fixed slot, so that a prompt message replaces a coalesced one.
A wait is registered with one pending host at a time, so a report costs nothing for the waits that other hosts delay. The controller's first query now waits
at the frontends and names no host. Before, it polled once and then sent up to 30,000 host IDs to every frontend.

## Roofline

That run sent 22,700 version messages a second on 0.53 cores, or 23 µs each. System calls took a third of that, which is the floor for this number of
messages: 0.16 cores, or 2.9 for 200,000 hosts. Most of the rest was cache misses on sessions that are visited twice a second: a report's tenant lookups (7%),
the timer heap (6%) and the cipher's state. Dense maps, a cached address and one timer step fewer per message followed; their gains were not measured separately.

Detection is 40 of an offload's 47 ms at the median. A smaller bucket would shorten it, but would offload every connection that sends a certificate chain, so it stays.

## Cores overstate capacity

In the full fleet, 18 frontends of 2 cores did not recover from the initial load. Their network tunnel took 0.9 cores, about 40 µs per packet, and CPU steal a quarter.
Heartbeats alone are 22,000 packets a second for 11,100 hosts. A governor now stretches the version interval, the heartbeats, the timeouts and at last the
message rate while ticks start late, the feed lags or datagrams time out.

With 11,000 hosts, and the frontend on one core beside three busy loops (one 20 s run each, on a busy machine):

| | Frontend cores | p99 of boot, version and in force, ms | Lost links |
|---|---:|---|---:|
| Without | 0.41 | 1,424, 1,865, 13,237 | 2 |
| With | 0.27 | 118, 1,555, 904 | 0 |

## Congestion outside the frontend

With 45 frontends of 4 cores the full fleet sent 7.8 version messages per host and second. A boot's median wait in the frontend was 0.5 ms, but the round trip to its
host took 31 ms, and devices dropped packets. Small tenants' `in_force` had a median of 216 ms. Four changes followed: queueing in round trips lengthens the
interval, bursts are smaller and slower, an awaited datagram is repeated early, and the controller waits 150 instead of 10 ms for the last frontends before it asks all again.

With the background interval forced to 600 ms, boot p99 fell from 172 to 113 ms, but hosts still got 3.8 messages a second. Most were rounds for the 90 waits a
second of mid-size tenants, which coalescing per tenant cannot merge. Beyond a small budget, such a round now only shortens each host's interval to 330 ms.
The floor of the background interval rose from 140 to 170 ms, and queueing may lengthen it fourfold.
