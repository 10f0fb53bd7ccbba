# Telling a stall from an overload

This amends [the write limit](write-limit.md) and [the client's backlog](write-collapse.md).

## Problem

At 200,000 hosts, the loss of a zone refused 3.6% of the writes while the controllers were half idle. Each commit needed all three other controllers, which stalled irregularly.
One sample of 50 ms above the target started the limit, and for 1 s half of the target renewed it. Four allowances had been added for single causes of delay. Three further places took the age of a write for
overload: the shard's queue (0.7 s), the client's queue (0.25 and 0.5 s), and a follower that catches up.

## Design

A delay shows no lack of capacity. A queue that stands while it is being served does. `inflight.ServiceTimer` measures that in all three queues: it counts at most 100 ms between two results,
and restarts when the backlog falls to half of its peak.

- A stage is overloaded if its queue has stood for 8 s, or if the load has risen by half and the standing queue needs 2 s of service, past and future. A stall does not raise the load. The second rule is
  for steep overloads, which would queue minutes of work in 8 s.
- A tenant with over 30% of the load is limited as soon as the replicas are late, whatever the cause. They apply writes in order, so its backlog delays everyone. The other tenants are exempt from that limit.
- The load is that of the whole cluster, from the applied writes, so a new leader knows it. Its windows of 5 s hold both an outage and the burst that follows, which cancel.
- An overload ends when the refused fraction of the load is no more than the fraction of the time in which the stage's backlog was short. The lag cannot show the end, because the limit holds it at the target.
- The formula of the limit and the fair bucket are unchanged.

This deleted the allowances for elections and failovers, the exception for a draining backlog, and the renewal. The network's and the credentials disk's delays remain in the target, because they are lasting.

| Option | Result |
|---|---|
| Only the minimum delay over an interval | Not built. Frontends lag for up to 8 s in a failover, and a tenfold overload would queue 72 s of work in such an interval. |
| The offered rate against the highest recent throughput | Not built. A new leader has no throughput, and the backlog of its election arrives at once. |
| The usual load as a moving average, frozen when the queue starts | A tenfold step raised the average before the lag showed it. With an average of 1 s earlier, the backlog of a lost quorum counted as a rise: 1,420 refused attempts in `stalls-lost-quorum.yaml`. |
| The replicas' progress without interpolation | At a tenfold overload it changed every 500 ms, which looked like stalls, and doubled the backlog. |
| Only the lag of responsive frontends, as before | Starved frontends are all silent for moments, which looked like a drained queue. One of two runs of `starved-frontends.yaml` was never limited. A silent member's last lag now counts for 3 s. |
| No rule for heavy tenants | An independent tester showed that light tenants' boots took seconds when capacity fell, a burst was repeated, or the load rose slowly. |
| A heavy tenant only after 2 s of service | Light tenants' median boot beside repeated bursts was 1,789 ms, against 104 with release 5. |
| The client refuses once its queue grows after 600 ms without a stall | A saturated client always has gaps of 100 ms. `overload.yaml` had 28,000 to 51,000 timeouts with it, and 48,000 without. Not kept. |
| In the client, a queue that is not empty for 1 s of service | 3,517 failed writes in one of two runs of that workload. It now needs 2 s without halving. |

## Results

All runs had five cores of a shared machine, whose disk stalled at times. Most were invalid, because the generator or the simulators were late, so they only compare builds.

| Workload | Release 5: refused attempts; failed writes | Now |
|---|---|---|
| `stalls-short` | 400; 0 | 0; 0 |
| `stalls-long-then-short` | 951; 0 | 0; 0 |
| `stalls-long` | 4,181; 1,931 | 0; 0 |
| `stalls-frontends` | 1,950; 0 | 0; 0 |
| `stalls-lost-quorum` | 1,645; 3,803 | No failed write in six runs. Two had refused attempts; the one with a log had them during the bulk load. |

Real overloads, with the builds alternating. These precede the rule for heavy tenants.

| Workload | Figure | Before | After |
|---|---|---|---|
| `fathom-bench load`, 80,000/s offered | Saved, thousands per second | 44, 47, 51 | 10, 58, 47 |
| | Write p50, ms | 910, 1,062, 955 | 3,025, 1,016, 1,762 |
| `overload-heavy-tenants` | Saved, thousands per second | 21, 18, 19 | 1.8, 17, 19 |
| | Small tenants' boot p99, ms; none was refused | 410, 567, 360 | 1,634, 396, 421 |
| `overload --scale 0.02` | Saved, thousands | 88, 54, 86 | 74, 103, 71 |
| | Small tenants' refusals, thousands | 5.8, 20, 6.5 | 12, 4.8, 11 |
| `surge --scale 0.005 --change-rate 2000` | Saved, thousands | 311, 327, 294 | 328, 287, 267 |
| | Write p50, ms | 465, 341, 438 | 577, 520, 602 |
| `starved-controllers`, 25 s, one run | Saved, thousands | 29 | 45 |
| `overload-sustained`, 25 s, one run | Saved, thousands | 113 | 98 |

The first run of each of the first two workloads had idle controllers and slow commits, as had the preceding run of the old build at 3,000/s. A stall of the disk is likely, and was not confirmed.

With the rule for heavy tenants, beside release 5, one run each. The frontends are slow, and the figures are the light tenants' boot p50 and p99 in ms.

| One heavy tenant | Release 5 | Now |
|---|---|---|
| Bursts every 14 s | 192, 2,928 | 152, 2,914 |
| Constant, while capacity falls | 295, 3,082 | 242, 2,197 |
| Rises by 15% every 5 s | 339, 2,820 | 300, 1,976 |
| Constant, while the controllers' capacity falls instead | 193, 804 | 218, 904 |

An earlier run of the second row failed a fifth of the light tenants' writes in both builds, with the controllers' commits stalled.

## What remains

- An overload by many tenants is refused later: the Go client needs up to 2 s, so calls with a shorter timeout time out instead of being refused. The median write of `surge.yaml` is about 150 ms slower.
- If the replicas' capacity falls under an unchanged load of many tenants, they lag for 8 s before the limit starts. That cannot be told from the arrival of a lost zone's hosts.
