# Leaders follow the transit time

This amends [leader placement](leader-placement.md).

## The problem

In `reference.yaml` with 200,000 hosts, every shard stayed on a controller that lost 16% of its CPU time to other guests, against 3% for the median one. The write's p99 was 90 ms, and 26 in a run with a quiet leader.

- **The gathering was not at fault.** Two other controllers were judged slow during the bulk load, and this one ended with the most shards. It received the rest 5 s before the measurement, in whose first 8 s the median write took 13 to 14 ms.
- **It was one episode.** From 8 to 28 s, the median write took 26 to 37 ms. It then fell to 10 with the same leader.
- **The stall never exceeded twice the median plus 2 ms,** for the controller logged no warning. The metrics have only the final value, 0.46 ms, from after the episode. A timer is delayed once, and a write at each wakeup of the kernel and the process.
- **The network showed it.** The underlay's probes of that machine had a median of 4.3 ms over the whole run, against 2.5 to 2.7 for three quiet controllers. But a round trip impaired a controller only above three times the median plus 40 ms.

## Options

All runs have five controllers, and the whole cluster on three shared cores (`gray-control.yaml --scale 0.003`, 20 s). At 6,000 changes/s those are saturated, the runs are invalid, and no handover can help.
The limit is 1.5 times the peers' median plus 2 ms, for more than half of 15 intervals of 500 ms.

| Signal | Needless handovers at 6,000 changes/s |
|---|---|
| The stall alone, as before | 1 in one run |
| The mean round trip without the waits for event loops | 3 in one run |
| Also without the waits for the connections' writers | 1 and 1 |
| Also with the controller's stall added to the limit | 2 and 1 |
| Each interval's minimum; its mean only from 10% of stolen time (chosen) | 0 and 0 |

I expected the queues to be all that leading adds. The leader's mean remained two to four times its followers', probably because a busy process wakes its readers late. The minimum avoids that, but can miss
stolen time, which comes in bursts. Stolen time alone does not say whether another controller is quicker. Peers always report their mean, which is the stricter comparison.

| 5 ms of delay on the leader, 200 changes/s | Handovers | Median write after the first 8 s, ms |
|---|---|---|
| Before; two runs | 0 | 16 to 19 |
| Now; one run | 1, after about 4 s | 3 |

## What remains

- The rule for stolen time has only a simulated test, because no fault produces stolen time. The fleet's run has no series of round trips, so it is unknown whether its episode would have crossed the limit.
- A handover after 4 s shortens such an episode to a fifth, but those 4 s are still 5% of a run of 75 s, and so decide its p99. A quicker verdict [used up the successors](leader-placement.md#a-quicker-handover-tried-and-reverted).

## The median commit of 9 ms

This is an estimate from that run's totals, and nothing was changed for it. The median includes the episode. The leader's round trip was 4.3 ms, and the log's fsync had a median below 1 ms but a mean of 1.2 to 2.5, including the bulk load.
A write waits for a follower's fsync, and then for the save of its acknowledgement. With the round trip, that makes 6 to 7 ms. Most of the rest is deliberate: a write waits for the next [round](shared-rounds.md), which lasts 5 ms, so 2.5 ms on average. Those rounds were measured at 4 ms for two cores saved.

## Deleting the signal, tried and rejected

It is about 200 lines, and the stall covers a CPU quota and pauses. So a model measured a build without it: 5 ms of delay on the leader, 200 changes/s, three alternating runs on four cores of a busy machine.

| From 8 to 14 s, ms | Write p50 | Boot p50 | Write p99 |
|---|---|---|---|
| With the signal: one handover, after 4.9 s | 5.2, 4.8, 5.5 | 9.7, 8.8, 9.7 | 53, 13, 117 |
| Without | 18.1, 17.2 | 28.2, 27.1 | 34, 40 |

One run without it met a stall of the shared disk of 17 s, and is left out. The p99s are that machine's noise, and show no gain.

In two runs of 200,000 hosts (21253a3e), the signal made all three handovers. Those leaders lost 22 to 26% of their time, with a transit time of 7 to 8 ms against 3 to 4, and a stall below 0.8 ms, which the other signal ignores.
Each second's write p99 was about 80 ms before the first two and 60 after both, and fell from about 85 to 55 with the third. Those have no control, and the stolen time may have ended by itself. One successor was slow itself 5 s later.

The signal stays: it takes two thirds off the median where it applies, and nothing else noticed those leaders.
