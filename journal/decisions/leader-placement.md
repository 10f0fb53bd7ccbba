# Leaders follow stalls and load

This amends [stable leaders](stable-leaders.md) and [slow leaders](slow-leaders.md).

## A leader that stalls

A leader that ran half of the time kept every shard, and so did one that lost 18% of its time to other guests in a fleet of 200,000 hosts. Its mean round trip rises by about 12 ms, and a handover needed 40 ms.

| Signal | Why not, or why |
|---|---|
| A lower margin for the round trip | It includes distance, and the leader's own load. |
| Stolen time and the run queue, from `/proc` | They miss a CPU quota and a pause. |
| The lateness of the event loop's ticks | A leader's loop is busier than a follower's, so whoever leads would look slow. |
| The lateness of a timer in its own goroutine (chosen) | It has every cause, in the unit that a write pays. |

Each controller reports the median of seven means of 500 ms. At over twice its peers' median plus 2 ms, it hands each shard to the voter that stalls least, unless its own use of the cores explains the stall.
It receives no leader for 30 s. For five minutes it also reports the stall at which it yielded, so if leading is the cause, the shards visit each controller at most once in that time.

`gray-only-controller.yaml --scale 0.01`, one run on five cores: the leader's stall was 5.9 ms against 0.5, it handed over once, and the median write took 2.7 ms, against 3.4 without the fault. The p99 of 42 ms is
the first 2 s, which are a tenth of the run. A quicker handover would follow single pauses.

## Load

Spreading costs 28 to 50% more CPU time, because the shards no longer share packets and fsyncs. The design that was deleted spread them from a fixed rate of bytes, whatever the machine. Now a leader must use 65% of its cores, with
1 MiB/s of log. The balancer then evens out a cost per controller: the rate of the shards that it leads, plus 1.5 times that of those it holds. The leaders gather 10 s after the last controller has fallen below 42%.

- **25% was too low for that.** In the fleet of 200,000 hosts the bulk load spread the leaders, and 5,000 changes/s then kept controllers of 8 cores at 25 to 28%. They cost 9.0 cores instead of 6.4. Spreading takes at most a third off the busiest controller, hence 42%.
- With one tolerance, the costs rested at its edge, and a leader moved every 2.5 s under a steady overload. A move now needs 40% of the mean cost of leading, and further ones follow down to 10%.
- A follower that catches up is busy too, so only the logs that a controller leads can start a spread. One that has returned gets no leader for 5 s.

`fathom-bench load --ports 500000 --controller-cores 1`, on one machine of 32 cores, one run of 6 s per rate:

| Controllers | Offered | Saved | Write p50 / p99, ms | Cores in all; the busiest |
|---:|---:|---:|---|---|
| 5 | 30,000 | 30,000 | 83 / 538 | 4.3; 0.90 |
| 5 | 60,000 | 38,000; 50,000 in the best second | 721 / 2,470 | 4.7; 0.97 |
| 15 | 60,000 | all | 40 / 209 | 10.7; 0.75 |
| 15 | 100,000 | 98,000 | 157 / 739 | 13.1; 0.93 |

A profile of 15 controllers shows no work per change on one that does not hold the shard. The Go client writes to the leader, so it needs no forwarding.

### Pinned controllers

`GOMAXPROCS` does not limit a process's time in the kernel, so `workloads/controller-scaling.sh` pins each controller to one core, and the generator to twelve others. All share one disk. Two alternating pairs of runs on 32 quiet EPYC cores;
the rates follow each other, with 2 s of warm-up and 4 s measured.

| Controllers | Offered | Saved | Write p50 / p99, ms | Cores in all |
|---:|---:|---|---|---|
| 5 | 40,000 | all; all | 54 / 191; 43 / 190 | 4.3; 4.1 |
| 5 | 60,000 | **56,300; 57,100** | 263 / 876; 242 / 670 | 4.7; 4.6 |
| 5 | 80,000 | 54,000; 54,200 | 709 / 2,408; 634 / 2,021 | 4.8; 4.7 |
| 5 | 300,000 | 39,300; 39,100 | 1,001 / 2,498; 847 / 2,268 | 4.8; 4.7 |
| 15 | 80,000 | all; all | 43 / 199; 51 / 293 | 10.6; 10.7 |
| 15 | 120,000 | 119,100; 115,700 | 94 / 631; 106 / 838 | 12.1; 12.3 |
| 15 | 160,000 | **140,300; 139,000** | 366 / 1,391; 359 / 1,357 | 13.5; 13.5 |
| 15 | 300,000 | 147,900; 115,000 | 615 / 1,660; 813 / 3,325 | 13.5; 14.0 |

Fifteen saved 2.5 and 2.4 times as much as five, and twice as much at a similar latency. No change was needed. At 300,000 offered, five controllers used the same CPU time for 30% fewer writes.
That was not profiled. It is also the last rate, so the state and the audit store are at their largest.

## What stands in the way of more

- Replicas are placed by count. If one shard has half of the writes, its five holders apply that half in any cluster, so 15 controllers give at most 1.5 times the rate of 5, and twice if other shards moved away from them.
- A streamed write that reaches a controller without its shard is forwarded as a unary call, at about ten times the cost.

## A quicker handover, tried and reverted

The 2 s before a handover make the whole p99 of `gray-machines.yaml`: each of its five slowest revocations was a write in that time. The commit "Hand a leader's shards over after four stalls in half a second" acted on
four stalls of 20 ms, and peers reported theirs from two.

| Design | `gray-machines.yaml --scale 0.02` on five shared cores |
|---|---|
| Before; one run | One handover after about 2.4 s. Write p99 46 ms. |
| Four stalls suffice; four runs | One handed over after about 0.5 s, with a write p99 of 23. Three never did. In the one whose logs I read, the start of the cluster had put both followers into their hold of 30 s. |
| A follower in its hold may succeed a lastingly slow leader; two runs | 31 elections with a write p99 of 18; and 310, probably because the balancer sent the shards back. |

On noisy machines a quick verdict thus uses up the successors. It [returned](first-stalls.md) once a follower could end its hold.
