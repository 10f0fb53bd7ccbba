# The version interval

A change that leaves a host's slice alone reaches it with the next coalesced message. The interval sets both the version latency and the control plane's
largest cost.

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
workload on 50 hosts then had a p50 of 12 ms. It is now 0.25 ms per host, from 2 ms ([OVN comparison](ovn-comparison.md#the-reports-delay)).

## High change rates

The interval doubles at 20,000 changes/s and triples at 40,000. Together with reading the feed ahead, on 10,000 hosts and two frontends at 50,000 changes/s:

| Commit | Changes/s saved | Boot p99 | Version p50 / p99 |
|---|---:|---|---|
| `3a4b575` (invalid run, with CPU steal) | 39,479 | infinite | 4,060 ms / infinite |
| `6e7dc10` | 50,028 | 122 ms | 141 / 501 ms |

Other roles changed between those commits too. The cost is that one tenant above 20,000 changes/s lengthens every tenant's interval. At 15,000/s
(`flood.yaml --scale 0.05`) both commits had a p99 of 175 ms.
