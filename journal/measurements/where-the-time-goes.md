# Where the time goes

`fathom-bench run --profile` writes these tables to `timing.md`. Every daemon serves its sampled hop events and its machine's counters, and the harness
joins them on its own clock.

## The question for many machines

On one machine all processes share their cores, so none is slower than the others, and a change reaches 4 frontends instead of 45. At 200,000 hosts the boot p99 is
20 times that of 20,000 hosts. Which hop takes that time, are the machines busy or waiting, and do a few slow machines make the tail? That needs the full fleet on separate machines.

## 200,000 hosts, before the work on waits and slow machines

Commit 1e825ee0, `reference.yaml`, seed 883463748, 75 s, with racks that span machines. 5 controllers of 8 cores, and 45 frontends, 14 gateways and 110 simulators of 4: VMs
whose network is a user-space tunnel on their own cores. One run; it was **valid, and failed**: 1,194 packets were lost, devices dropped 67,743 (13,552 on one simulator), and hosts moved 28,417 times. Times are ms.

**The limit** counts each one-way trip that the design needs, at 1 ms (the idle network's round trip is 2), 0.5 per fsync, and 2.5 for half a probe interval. The second limit takes 3.35 per trip,
half of the median plain UDP round trip during this run (p99 94).

| Figure | Trips and fsyncs | Limit | At the loaded trip | p50 | p99 |
|---|---|---:|---:|---:|---:|
| Write | 4 (call, replication, answer); 2 | 5 | 14 | 26 | 167 |
| Boot | 7 (call, replication, feed, push, the reply through a gateway); 2 | 10.5 | 27 | 52 | 274 |
| Revocation | 5 (call, replication, feed, push); 1 | 8 | 20 | 27 | 132 |
| In force | 8 (the write, the wait's call, a publication's round trip, the answer); 2 | 9 | 28 | 658 | 2,353 |

| Hop | Samples | p50 | p90 | p99 | Max | Processes of the slowest 1% |
|---|---|---|---|---|---|---|
| change: queue_and_commit | 24648 | 13.7 | 33.9 | 80.3 | 186.0 | controller-2 100% (2.03 cores, 18% stolen) |
| change: feed_to_gateway | 330631 | 2.9 | 9.2 | 32.8 | 125.9 | gateway-1 44% (0.36 cores, 28% stolen), gateway-11 26% (0.32 cores, 29% stolen), gateway-4 10% (0.31 cores, 16% stolen) |
| change: feed_to_frontend | 1065624 | 3.0 | 11.0 | 77.2 | 1365.1 | frontend-29 34% (0.52 cores, 57% stolen), frontend-32 20% (0.42 cores, 35% stolen), frontend-43 15% (0.45 cores, 38% stolen) |
| boot: frontend_queue | 10251 | 0.2 | 0.7 | 8.8 | 225.7 | frontend-28 17% (0.52 cores, 48% stolen), frontend-33 16% (0.41 cores, 49% stolen), frontend-29 15% (0.52 cores, 57% stolen) |
| boot: host_round_trip | 9629 | 13.4 | 40.0 | 206.5 | 790.9 | frontend-29 11% (0.52 cores, 57% stolen), frontend-32 10% (0.42 cores, 35% stolen), frontend-33 6% (0.41 cores, 49% stolen) |
| revocation: frontend_queue | 2577 | 0.3 | 0.8 | 9.7 | 49.3 | frontend-28 26% (0.52 cores, 48% stolen), frontend-43 23% (0.45 cores, 38% stolen), frontend-29 15% (0.52 cores, 57% stolen) |
| revocation: host_round_trip | 2404 | 12.7 | 34.0 | 178.5 | 593.6 | frontend-29 20% (0.52 cores, 57% stolen), frontend-31 8% (0.32 cores, 18% stolen), frontend-38 8% (0.31 cores, 18% stolen) |

| Fan-out, p50 / p99 of the changes | Changes | Half of the processes | 90% | The last | Which was last |
|---|---|---|---|---|---|
| feed_to_gateway | 22437 | 2.6 / 14.8 | 6.0 / 34.5 | 12.0 / 71.8 | gateway-1 41% (0.36 cores, 28% stolen), gateway-11 19% (0.32 cores, 29% stolen), gateway-3 7% (0.33 cores, 19% stolen) |
| feed_to_frontend | 22443 | 2.6 / 14.2 | 9.0 / 28.0 | 54.9 / 1034.8 | frontend-29 26% (0.52 cores, 57% stolen), frontend-28 14% (0.52 cores, 48% stolen), frontend-43 14% (0.45 cores, 38% stolen) |

| Median / highest process | Own cores: computing | In the kernel | Waiting for a core | Machine, %: computing | Kernel and network | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|
| controller | 0.87 / 1.56 | 0.23 / 0.47 | 0.06 / 0.78 | 10.57 / 20.15 | 9.89 / 20.03 | 1.39 / 2.48 | 4.69 / 18.04 | 73.79 / 76.89 |
| frontend | 0.24 / 0.35 | 0.07 / 0.19 | 0.05 / 0.75 | 7.62 / 11.30 | 17.85 / 22.34 | 0.08 / 0.32 | 9.37 / 56.59 | 64.38 / 76.48 |
| gateway | 0.15 / 0.23 | 0.17 / 0.19 | 0.19 / 0.35 | 6.86 / 10.18 | 28.60 / 35.14 | 0.07 / 0.14 | 5.29 / 29.35 | 51.10 / 63.52 |
| simhost | 0.39 / 0.55 | 0.36 / 0.55 | 0.98 / 1.83 | 13.47 / 19.42 | 37.84 / 45.89 | 2.17 / 2.95 | 6.34 / 56.41 | 36.95 / 49.98 |

The feed's hops start when the write is saved, and include a clock error of up to 6.9 on the median machine.

- **Up to the 90%, machines wait for the network.** Servers are 51 to 74% idle, and disks take at most 3%. The tunnel and the kernel cost frontends, gateways and simulators two to four times their computing, so a
  message saved is worth more than an instruction. A simulator has a thread waiting for a core all the time, although its machine is 37% idle: its work comes in bursts.
- **The last ones are slow machines,** not busier ones. The three frontends that were last for 54% of the changes lost 38 to 57% of their time to other guests, against a median of 9. The tail from 90% to the last frontend is 46 at
  the median and 1,000 at p99. Hosts left those frontends and were sent back: 5,072 of the moves were at one of them.
- **The leader was the slowest controller** (18% stolen, against a median of 5), and kept all shards.
- **A wait for every host is 70 times its limit.** A wait for every server would still follow the last frontend, at 55 / 1,035, unless a frontend without hosts is not awaited.

## The same fleet with the new wait rule, hints and backpressure

The question: do they hold where a tenth of the machines lose a third of their time or more? One machine's injected stalls are regular and have no tunnel, so it cannot show whether a device still overflows,
whether hosts stay away from slow frontends, or how long a wait for 59 servers takes.

Commit 620c42a9, seed 390171557, the same layout on other machines; **valid, and failed.** These servers were quiet (at most 13% stolen), so the run does not show whether hosts avoid slow frontends, and its hops are not a gain over the first.
One simulator lost 61% of its time, with a plain UDP round trip of 88 / 463.

| p50 / p99 | Write | Boot | Revocation | In force | Last gateway | Last frontend | Plain UDP |
|---|---|---|---|---|---|---|---|
| | 15 / 52 | 34 / 521 | 20 / 63 | 51 / infinite | 10 / 39 | 12 / 55 | 3.3 / 46 |

- Devices dropped nothing, 3 packets were lost, and hosts moved 2,952 times.
- **The slow simulator fell 8 s behind,** ten times its plain UDP delay. Its 0.9% of the hosts made the boot tail, and 283 of 12,011 waits did not succeed within 5 s.
- The checker reported 25 waits that answered while those hosts still ran removed ports. No packet broke a rule. Their sessions had timed out, which the check now recognizes.
- Leaders were spread although the load was light, and controllers used 9.0 cores instead of 6.4. Gateways used 5.5 instead of 4.7, and simulators 64 instead of 83.

## The same fleet after those findings, and through the loss of a zone

The question: does a starved simulator now fall behind only in proportion, do waits then succeed, and do the promises hold when 22 servers become silent and a third of 200,000 hosts fail over by hints?

Commit edc54bdc, the same layout on other machines; one valid run of each workload (seeds 952479399 and 938711376), and both failed. [The manual](../../docs/performance.md#the-full-fleet) has their figures.
No simulator was as starved as in the second run (at most 40% stolen), so the first half of the question stays open. The silent zone was the first, and not chosen as the leader's.

The reference run against its limit, counted as above, with a loaded trip of 1.4:

| Figure | Limit | At the loaded trip | p50 | p50 over the loaded limit | p99 over the plain UDP p99 |
|---|---:|---:|---:|---:|---:|
| Write | 5 | 6.6 | 14 | 2.1 | 1.1 |
| Boot | 10.5 | 13.3 | 29 | 2.2 | 2.4 |
| Revocation | 8 | 10 | 16 | 1.6 | 1.8 |
| In force | 9 | 12.2 | 60 | 4.9 | 41 |

| Hop | Samples | p50 | p90 | p99 | Max | Processes of the slowest 1% |
|---|---|---|---|---|---|---|
| change: queue_and_commit | 24906 | 9.0 | 13.2 | 29.3 | 631.7 | controller-5 87% (1.07 cores, 26% stolen), controller-4 12% (1.69 cores, 4% stolen) |
| change: feed_to_gateway | 329011 | 2.4 | 5.9 | 23.0 | 143.1 | gateway-4 32% (0.37 cores, 16% stolen), gateway-3 18% (0.36 cores, 10% stolen), gateway-5 13% (0.34 cores, 13% stolen) |
| change: feed_to_frontend | 1067430 | 2.2 | 5.7 | 26.3 | 2140.9 | frontend-8 38% (0.39 cores, 47% stolen), frontend-38 13% (0.34 cores, 38% stolen), frontend-16 5% (0.30 cores, 14% stolen) |
| boot: frontend_queue | 10627 | 0.2 | 0.4 | 3.1 | 55.5 | frontend-8 33% (0.39 cores, 47% stolen), frontend-38 10% (0.34 cores, 38% stolen), frontend-29 5% (0.35 cores, 26% stolen) |
| boot: host_round_trip | 9949 | 8.0 | 17.4 | 68.7 | 1655.5 | frontend-8 19% (0.39 cores, 47% stolen), frontend-37 6% (0.31 cores, 23% stolen), frontend-38 6% (0.34 cores, 38% stolen) |
| revocation: frontend_queue | 2424 | 0.2 | 0.5 | 3.3 | 146.7 | frontend-8 28% (0.39 cores, 47% stolen), frontend-38 24% (0.34 cores, 38% stolen), frontend-44 8% (0.36 cores, 27% stolen) |
| revocation: host_round_trip | 2258 | 7.7 | 16.8 | 78.6 | 874.5 | frontend-8 17% (0.39 cores, 47% stolen), frontend-24 8% (0.29 cores, 3% stolen), frontend-34 8% (0.30 cores, 12% stolen) |

| Fan-out, p50 / p99 of the changes | Changes | Half of the processes | 90% | The last | Which was last |
|---|---|---|---|---|---|
| feed_to_gateway | 22647 | 2.2 / 7.4 | 4.9 / 24.8 | 8.3 / 71.8 | gateway-6 21% (0.22 cores, 24% stolen), gateway-4 20% (0.37 cores, 16% stolen), gateway-3 10% (0.36 cores, 10% stolen) |
| feed_to_frontend | 22645 | 2.0 / 10.1 | 4.5 / 21.0 | 18.3 / 1456.5 | frontend-8 30% (0.39 cores, 47% stolen), frontend-38 11% (0.34 cores, 38% stolen), frontend-29 5% (0.35 cores, 26% stolen) |

| Median / highest process | Own cores: computing | In the kernel | Waiting for a core | Machine, %: computing | Kernel and network | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|
| controller | 0.84 / 1.30 | 0.27 / 0.39 | 0.15 / 0.51 | 10.37 / 16.78 | 13.56 / 19.44 | 1.94 / 2.00 | 6.80 / 26.04 | 63.96 / 74.82 |
| frontend | 0.22 / 0.29 | 0.07 / 0.14 | 0.03 / 0.45 | 6.81 / 8.71 | 14.52 / 19.02 | 0.08 / 0.20 | 5.44 / 47.01 | 72.58 / 79.89 |
| gateway | 0.17 / 0.19 | 0.18 / 0.19 | 0.21 / 0.26 | 7.66 / 8.69 | 31.13 / 34.91 | 0.07 / 0.11 | 7.11 / 24.02 | 51.98 / 77.57 |
| simhost | 0.27 / 0.35 | 0.23 / 0.40 | 0.43 / 1.63 | 9.42 / 12.96 | 29.61 / 40.59 | 1.98 / 4.87 | 5.78 / 40.34 | 50.95 / 66.30 |

**What stands in the way.** Machines are still half idle or more, and writes, boots and revocations are near twice their limit. Waits are not: they need the last frontend, which lost 47% of its time and had a change after
1,457 at p99, where 90% had it after 21. That is a matter of coordination, and [a design](../decisions/waits-past-stalled-servers.md) removes it. That page also explains the other findings of both runs.

## The same fleet with registrars and a cheaper failover

The question: on one machine, waits pass a stalled frontend and a saturated simulator recovers from a zone's loss. Does that hold among 45 frontends and 14 gateways whose delays are irregular and
independent, and which server do waits follow next? One machine has neither that many servers nor their network.

Commit f0a781bd, the same layout on the noisiest machines so far: the median frontend, gateway and simulator lost 13% of its time. One run of each workload (seed 503828975 for the reference), and both were **invalid and failed**:
the generator was 63 late at p99 in the first, and just over 1% of the packets were late in both. They decide nothing about latency, but show what waits follow.

| p50 / p99 | Write | Boot | Revocation | In force | Plain UDP | Lost without an exemption | Host moves |
|---|---|---|---|---|---|---:|---:|
| Limit, at a loaded trip of 2.45 | 11 | 21 | 15 | 21 | | | |
| Reference | 19 / 299 | 44 / 441 | 21 / 181 | 87 / 4,556 | 4.9 / 100 | 5 | 40,319 |
| The leader's zone silent for 30 s | 13 / 129 | 41 / 288 | 17 / 213 | 267 / infinite | 4.8 / 96 | 2 | 74,116 |

| Fan-out, p50 / p99 of the changes | Changes | Half of the processes | 90% | The last | Which was last |
|---|---|---|---|---|---|
| feed_to_gateway | 22325 | 2.5 / 9.3 | 8.2 / 54.0 | 14.7 / 160.2 | gateway-12 21% (0.52 cores, 13% stolen), gateway-10 16% (0.21 cores, 34% stolen), gateway-4 12% (0.39 cores, 17% stolen) |
| feed_to_frontend | 22598 | 2.3 / 9.5 | 9.1 / 32.1 | 41.0 / 362.0 | frontend-38 25% (0.55 cores, 56% stolen), frontend-15 16% (0.42 cores, 55% stolen), frontend-36 12% (0.43 cores, 40% stolen) |

| Median / highest process | Own cores: computing | In the kernel | Waiting for a core | Machine, %: computing | Kernel and network | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|
| controller | 0.82 / 1.42 | 0.25 / 0.39 | 0.14 / 0.55 | 10.16 / 18.50 | 13.00 / 20.29 | 1.95 / 2.92 | 4.19 / 15.84 | 60.43 / 78.35 |
| frontend | 0.31 / 0.41 | 0.10 / 0.18 | 0.10 / 0.67 | 8.84 / 12.23 | 17.61 / 22.13 | 0.30 / 0.86 | 13.71 / 56.01 | 61.56 / 82.74 |
| gateway | 0.19 / 0.29 | 0.18 / 0.23 | 0.21 / 0.55 | 8.18 / 11.32 | 29.94 / 33.94 | 0.32 / 0.51 | 12.58 / 33.98 | 50.76 / 70.05 |
| simhost | 0.32 / 0.45 | 0.28 / 0.36 | 0.69 / 1.91 | 10.80 / 14.37 | 30.92 / 37.72 | 2.37 / 3.30 | 13.32 / 63.54 | 40.46 / 56.64 |

- **The last ones are now simulators.** One had a plain UDP p99 of 1,787, fell 8.6 s behind, dropped 42,069 packets at its device, and held the hosts of the slowest boots and revocations.
- The failover is no longer the problem: every host had a session after 1.7 s instead of 9.6, and the worst 10 s had boots of 452, revocations of 410 and versions of 917.
- With gateways silent, a wait needs every host, and took 816 at the median. 96 and 106 waits did not succeed within 5 s.
- Ten frontends were emptied as slow in the reference run, which made most of its moves.

## Fewer, larger machines, with suspended gateways

The question: with gateways suspended, stragglers bounded and fewer evacuations, do both workloads pass? And does a machine's tunnel carry 3,600 hosts, which a region needs to stay below 256 machines?
Neither has an answer on one machine.

Commit 325dc742 on 96 machines: 21 frontends and 55 simulator machines of 8 cores, and 15 gateways of 4. One valid run of each workload (seeds 958979138 and 792637258). **The reference passed, and the zone's loss failed.**
The reference run's p50 / p99 were 14 / 91 for writes, 32 / 151 for boots, 17 / 90 for revocations, 42 / 302 for waits and 3.9 / 49 for plain UDP. The tunnel carried 3,600 hosts with 58% of the machine idle. The limits are counted as above, with a loaded trip of 1.95:

| Figure | Limit | At the loaded trip | p50 | p50 over the loaded limit | p99 over the plain UDP p99 |
|---|---:|---:|---:|---:|---:|
| Write | 5 | 8.8 | 14 | 1.6 | 1.8 |
| Boot | 10.5 | 17.2 | 32 | 1.9 | 3.1 |
| Revocation | 8 | 12.8 | 17 | 1.3 | 1.8 |
| In force | 9 | 16.6 | 42 | 2.5 | 6.1 |

| Hop | Samples | p50 | p90 | p99 | Max | Processes of the slowest 1% |
|---|---|---|---|---|---|---|
| change: queue_and_commit | 24575 | 9.0 | 23.6 | 57.9 | 134.5 | controller-4 100% (1.59 cores, 16% stolen) |
| change: feed_to_gateway | 357631 | 1.4 | 4.4 | 13.3 | 85.6 | gateway-15 28% (0.35 cores, 21% stolen), gateway-10 17% (0.49 cores, 16% stolen), gateway-6 14% (0.34 cores, 11% stolen) |
| change: feed_to_frontend | 500597 | 1.4 | 5.2 | 23.5 | 289.2 | frontend-14 44% (0.53 cores, 29% stolen), frontend-2 12% (0.68 cores, 29% stolen), frontend-15 7% (0.56 cores, 30% stolen) |
| boot: frontend_queue | 10651 | 0.3 | 0.8 | 4.1 | 39.9 | frontend-14 34% (0.53 cores, 29% stolen), frontend-2 11% (0.68 cores, 29% stolen), frontend-5 8% (0.54 cores, 9% stolen) |
| boot: host_round_trip | 9959 | 9.4 | 23.4 | 85.0 | 375.7 | frontend-14 13% (0.53 cores, 29% stolen), frontend-7 9% (0.37 cores, 9% stolen), frontend-10 8% (0.41 cores, 10% stolen) |
| revocation: frontend_queue | 2016 | 0.3 | 1.0 | 4.7 | 106.8 | frontend-14 38% (0.53 cores, 29% stolen), frontend-2 19% (0.68 cores, 29% stolen), frontend-15 9% (0.56 cores, 30% stolen) |
| revocation: host_round_trip | 1870 | 8.6 | 20.6 | 65.8 | 216.0 | frontend-3 21% (0.43 cores, 11% stolen), frontend-1 15% (0.34 cores, 5% stolen), frontend-14 10% (0.53 cores, 29% stolen) |

| Fan-out, p50 / p99 of the changes | Changes | Half of the processes | 90% | The last | Which was last |
|---|---|---|---|---|---|
| feed_to_gateway | 22698 | 1.3 / 7.6 | 3.4 / 13.0 | 5.6 / 39.8 | gateway-10 25% (0.49 cores, 16% stolen), gateway-5 18% (0.38 cores, 22% stolen), gateway-15 17% (0.35 cores, 21% stolen) |
| feed_to_frontend | 22784 | 1.3 / 8.8 | 3.6 / 26.7 | 9.4 / 125.3 | frontend-14 27% (0.53 cores, 29% stolen), frontend-2 18% (0.68 cores, 29% stolen), frontend-15 14% (0.56 cores, 30% stolen) |

| Median / highest process | Own cores: computing | In the kernel | Waiting for a core | Machine, %: computing | Kernel and network | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|
| controller | 0.84 / 1.17 | 0.22 / 0.42 | 0.04 / 0.58 | 10.09 / 14.75 | 9.36 / 19.70 | 1.94 / 2.86 | 2.73 / 20.19 | 75.97 / 80.34 |
| frontend | 0.31 / 0.48 | 0.09 / 0.20 | 0.02 / 0.15 | 4.86 / 6.68 | 11.57 / 16.62 | 0.16 / 0.37 | 7.37 / 29.63 | 75.48 / 89.36 |
| gateway | 0.18 / 0.26 | 0.16 / 0.22 | 0.14 / 0.44 | 6.96 / 9.80 | 27.43 / 32.22 | 0.23 / 0.38 | 7.24 / 21.66 | 57.63 / 84.61 |
| simhost | 0.26 / 0.40 | 0.24 / 0.52 | 0.17 / 0.77 | 8.31 / 11.21 | 23.27 / 28.78 | 2.16 / 4.27 | 7.84 / 58.18 | 58.28 / 70.20 |

**What stands in the way.** Machines are 58 to 76% idle, and wait for the network. The tail is now mostly the write: the leader lost 16% of its time while the median controller lost 3%, and kept its shards.
In the 9 s before the other run's fault, under a quieter leader, the p99 was 26 for writes, 82 for boots, 28 for revocations and 159 for waits. That short window is no result, but shows what the choice of the leader is worth.

The layout made the failover slow. With 9,500 hosts each, twice the manual's sizing, the frontends had no room for standbys within `--max-sessions`, and so turned off all standbys and hints, in both runs. Hosts left the silent
zone after 1.7 to 15 s. Seven of the 14 other frontends were marked slow, so the other seven filled up and refused 10,262 sessions, whose hosts then dialed the paused zone.

## The same 96 machines with standbys and a better choice of the leader

The question: do full frontends now keep their standbys, and does the fleet keep its promises through a zone's loss? Do leaders settle on a quiet controller when the noise is real and irregular? One machine showed both
only at 3,600 hosts, and with injected stalls.

Commit 960d06f6, seeds 240292149 and 56107857, on machines twice as noisy: the median frontend lost 23% of its time. **Both runs failed;** the reference was valid, and the zone's loss was invalid.

| p50 / p99 | Write | Boot | Revocation | In force | Plain UDP | Lost without an exemption | Host moves |
|---|---|---|---|---|---|---:|---:|
| Limit, at a loaded trip of 3.75 | 16 | 30 | 22 | 31 | | | |
| Reference | 16 / 50 | 43 / 216 | 20 / 78 | 71 / 747 | 7.5 / 103 | 3 | 595 |
| The leader's zone silent for 30 s | 32 / 1,208 | 62 / 1,306 | 31 / 1,541 | 173 / 3,505 | 8.1 / 120 | 3 | 66,670 |

| Fan-out, p50 / p99 of the changes | Changes | Half of the processes | 90% | The last | Which was last |
|---|---|---|---|---|---|
| feed_to_gateway | 22650 | 2.3 / 6.4 | 7.6 / 37.1 | 13.2 / 111.6 | gateway-3 19% (0.35 cores, 39% stolen), gateway-15 18% (0.24 cores, 42% stolen), gateway-13 14% (0.21 cores, 30% stolen) |
| feed_to_frontend | 22587 | 2.1 / 9.4 | 8.3 / 43.7 | 28.4 / 461.4 | frontend-19 30% (0.72 cores, 47% stolen), frontend-21 17% (0.66 cores, 44% stolen), frontend-8 13% (0.71 cores, 29% stolen) |

| Median / highest process | Own cores: computing | In the kernel | Waiting for a core | Machine, %: computing | Kernel and network | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|
| controller | 0.82 / 1.56 | 0.26 / 0.42 | 0.16 / 0.56 | 9.66 / 20.38 | 10.78 / 20.09 | 2.42 / 2.67 | 10.61 / 28.19 | 52.06 / 74.74 |
| frontend | 0.45 / 0.55 | 0.20 / 0.25 | 0.12 / 0.34 | 6.01 / 7.67 | 15.11 / 17.24 | 0.25 / 0.52 | 22.68 / 47.25 | 57.20 / 83.63 |
| gateway | 0.20 / 0.23 | 0.18 / 0.19 | 0.24 / 0.36 | 7.69 / 9.43 | 28.30 / 32.17 | 0.35 / 0.63 | 16.22 / 41.59 | 45.01 / 81.75 |
| simhost | 0.30 / 0.44 | 0.29 / 0.40 | 0.32 / 1.11 | 9.19 / 13.99 | 24.17 / 29.23 | 2.82 / 4.47 | 15.37 / 51.74 | 46.01 / 64.37 |

- **Leaders moved once in the reference run,** and both leaders were quiet (4 and 5% stolen, against a median of 11). The write's p99 fell from 91 to 50 although the network was twice as slow. In the other run the write's median was
  52 before the fault, so the choice does not always work; its cause was not examined.
- **The failover is repaired:** the median host left after 0.7 s, and the last after 3.9, with one move each. Every wait for a saved write succeeded, against 1,526 that did not before.
- **What stands in the way.** Medians are within 1.5 times their loaded limit, and waits within 2.3. The required p99s of 100, 60 and 200 are below or near two plain UDP round trips at p99 on these machines. The three lost packets of the
  reference run had one machine at an end, which stalled for 2.3 s. The zone's loss needs three more things: the client or controller refused 1,244 writes while leaders changed, two sparse packets went to a silent gateway
  1.6 s after the fault, and a quorum of three follows its slowest member.

## The same 96 machines with one-term elections and gateway bypass

The question: does the fleet now keep its promises through the loss of the leader's zone, and are boots, revocations and waits within 100, 60 and 200 ms? One machine shows a failover of
at most 20,000 hosts with injected stalls; it cannot show 66,000 hosts that move at once over a real network. The 96 machines are the smallest layout that has carried this fleet.

Commit 3d02764b, seeds 474813668 and 796547993. **Both runs failed;** the reference was valid, and the zone's loss was invalid, with a generator that was 25 ms late.

| p50 / p99 | Write | Boot | Revocation | In force | Plain UDP | Lost without an exemption | Host moves |
|---|---|---|---|---|---|---:|---:|
| Reference | 31 / 105 | 50 / 266 | 25 / 120 | 86 / 1,073 | 6.8 / 129 | 2 | 360 |
| The leader's zone silent for 30 s | 45 / refused | 65 / refused | 34 / refused | 143 / never | 7.3 / 190 | 31 | 72,182 |

The reference run's hops:

| Hop | Samples | p50 | p90 | p99 | Max | Processes of the slowest 1% |
|---|---|---|---|---|---|---|
| change: queue_and_commit | 24727 | 10.9 | 16.0 | 28.4 | 86.6 | controller-4 100% (1.94 cores, 9% stolen) |
| change: feed_to_gateway | 358089 | 2.3 | 6.7 | 18.0 | 125.9 | gateway-3 50% (0.39 cores, 34% stolen), gateway-6 24% (0.28 cores, 24% stolen), gateway-13 16% (0.37 cores, 28% stolen) |
| change: feed_to_frontend | 499111 | 2.4 | 9.1 | 55.1 | 559.7 | frontend-19 75% (0.62 cores, 60% stolen), frontend-18 21% (0.64 cores, 55% stolen), frontend-16 1% (0.58 cores, 8% stolen) |
| boot: frontend_queue | 10513 | 0.3 | 1.1 | 7.6 | 36.8 | frontend-18 43% (0.64 cores, 55% stolen), frontend-19 35% (0.62 cores, 60% stolen), frontend-11 3% (0.45 cores, 3% stolen) |
| boot: host_round_trip | 9883 | 12.5 | 44.6 | 164.3 | 3143.4 | frontend-19 16% (0.62 cores, 60% stolen), frontend-11 7% (0.45 cores, 3% stolen), frontend-16 7% (0.58 cores, 8% stolen) |
| revocation: frontend_queue | 2176 | 0.4 | 1.1 | 6.9 | 61.5 | frontend-18 36% (0.64 cores, 55% stolen), frontend-19 31% (0.62 cores, 60% stolen), frontend-17 9% (0.64 cores, 18% stolen) |
| revocation: host_round_trip | 2033 | 11.1 | 37.7 | 141.0 | 2253.0 | frontend-15 14% (0.53 cores, 19% stolen), frontend-19 14% (0.62 cores, 60% stolen), frontend-12 9% (0.56 cores, 9% stolen) |

| Median / highest process | Own cores: computing | In the kernel | Waiting for a core | Machine, %: computing | Kernel and network | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|
| controller | 0.83 / 1.52 | 0.19 / 0.42 | 0.09 / 0.87 | 9.67 / 19.99 | 9.28 / 19.66 | 1.79 / 3.28 | 9.90 / 32.23 | 69.12 / 82.22 |
| frontend | 0.43 / 0.64 | 0.16 / 0.24 | 0.05 / 0.48 | 6.26 / 9.32 | 15.23 / 17.99 | 0.19 / 0.68 | 9.38 / 59.71 | 66.07 / 79.85 |
| gateway | 0.19 / 0.21 | 0.16 / 0.21 | 0.17 / 0.34 | 7.86 / 9.05 | 28.35 / 31.34 | 0.26 / 0.43 | 9.98 / 34.48 | 52.52 / 78.12 |
| simhost | 0.31 / 0.53 | 0.28 / 0.42 | 0.29 / 1.11 | 9.25 / 14.43 | 24.45 / 30.09 | 2.61 / 4.59 | 15.20 / 65.50 | 46.93 / 65.68 |

- **The leader is no longer the tail:** it took 11 / 28 ms, and no election happened. The other 20 ms of a write were outside it. The harness's own machine is the likely cause: its clock error of 12 ms implies a round trip of 23.
- **One simulator machine set the waits' tail.** Its plain UDP p99 was 1,035 ms. The largest tenant changes about 7 ports a second there, and a wait needs each earlier port change acknowledged. Both lost packets had an end there,
  and a port that was deleted 1.1 and 1.3 s after the send. They were probably delayed past that deletion, and rightly dropped; the history was not kept, and the checker was not changed.
- **The failover saturated the surviving frontends' links.** Plain UDP to them rose to 1.5 to 2.5 s at p99 while their cores were idle. The last hosts left after 4.3 s, 3,241 writes were refused as overload, and hosts sent
  to silent gateways for up to 2.1 s. The election itself took one term.

## The manual's number of frontends, and a quieter failover

The question: with [fewer packets in a failover](../decisions/zone-failover.md), do the surviving frontends' links stay below saturation, so that the fleet keeps its promises? One machine has no such links.
The layout has the manual's 45 frontends, of 4 cores, instead of 21 of 8: the same cores, and half of the packets on each link. The harness runs on the quietest of three machines, because its delay adds to every figure.

Commit fc0509a8, seeds 785415268 and 864791582. **Both runs failed;** the reference was invalid, with a generator that was 30 ms late, and the zone's loss was valid.

| p50 / p99 | Write | Boot | Revocation | In force | Plain UDP | Lost without an exemption | Host moves |
|---|---|---|---|---|---|---:|---:|
| Reference | 25 / 125 | 58 / 923 | 28 / 227 | 92 / 2,726 | 7.5 / 127 | 9,111 | 12,037 |
| The leader's zone silent for 30 s | 44 / refused | 80 / refused | 44 / refused | 243 / never | 6.8 / 77 | 26 | 116,941 |

The reference run's hops:

| Hop | Samples | p50 | p90 | p99 | Max | Processes of the slowest 1% |
|---|---|---|---|---|---|---|
| change: queue_and_commit | 24774 | 15.0 | 22.1 | 32.4 | 52.8 | controller-2 100% (2.05 cores, 14% stolen) |
| change: feed_to_gateway | 352968 | 3.3 | 10.8 | 34.1 | 126.6 | gateway-13 18% (0.34 cores, 35% stolen), gateway-6 17% (0.36 cores, 29% stolen), gateway-1 16% (0.35 cores, 26% stolen) |
| change: feed_to_frontend | 1067149 | 2.8 | 9.6 | 49.0 | 714.1 | frontend-44 35% (0.45 cores, 59% stolen), frontend-38 15% (0.43 cores, 15% stolen), frontend-15 6% (0.43 cores, 46% stolen) |
| boot: frontend_queue | 10642 | 0.3 | 0.9 | 8.4 | 339.1 | frontend-44 21% (0.45 cores, 59% stolen), frontend-19 10% (0.47 cores, 34% stolen), frontend-38 9% (0.43 cores, 15% stolen) |
| boot: host_round_trip | 9864 | 14.6 | 56.7 | 194.7 | 3534.2 | frontend-38 8% (0.43 cores, 15% stolen), frontend-41 8% (0.56 cores, 31% stolen), frontend-24 5% (0.42 cores, 35% stolen) |
| revocation: frontend_queue | 2672 | 0.3 | 0.9 | 5.4 | 446.7 | frontend-15 18% (0.43 cores, 46% stolen), frontend-19 14% (0.47 cores, 34% stolen), frontend-41 14% (0.56 cores, 31% stolen) |
| revocation: host_round_trip | 2531 | 12.3 | 37.3 | 135.8 | 3028.5 | frontend-7 19% (0.37 cores, 13% stolen), frontend-41 11% (0.56 cores, 31% stolen), frontend-42 11% (0.34 cores, 1% stolen) |

| Median / highest process | Own cores: computing | In the kernel | Waiting for a core | Machine, %: computing | Kernel and network | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|
| controller | 0.89 / 1.62 | 0.29 / 0.42 | 0.23 / 0.70 | 10.54 / 21.89 | 13.70 / 20.36 | 2.70 / 3.96 | 14.24 / 43.17 | 43.92 / 71.12 |
| frontend | 0.29 / 0.37 | 0.10 / 0.18 | 0.11 / 0.65 | 8.81 / 10.96 | 17.69 / 22.67 | 0.32 / 0.90 | 11.53 / 59.47 | 61.11 / 84.48 |
| gateway | 0.19 / 0.25 | 0.18 / 0.20 | 0.20 / 0.42 | 7.70 / 9.38 | 27.28 / 31.85 | 0.29 / 0.78 | 18.59 / 44.89 | 47.95 / 57.83 |
| simhost | 0.33 / 0.61 | 0.31 / 0.44 | 0.36 / 1.33 | 9.98 / 17.63 | 24.74 / 32.75 | 2.95 / 4.09 | 15.67 / 60.26 | 44.53 / 64.71 |

- **The failover no longer saturates the links.** Plain UDP stayed at 100 ms in its worst 10 s, against 1,707, and every host had a session after 2.2 s, against 7.4. Boots' round trip to the host fell from 933 to 130 ms at p99.
  The run cannot separate the change from the layout.
- **Refusals are now what fails the zone's loss:** 10,875 writes, 3.6%, all as overload and all but 23 during the pause. The fault removed two of five controllers, so each write needed all three others, and the median
  controller lost 20% of its time. The write limit starts at a latency of 250 ms or a replica lag of 500, whatever the load, and controllers were half idle. No metric says which of the two started it. The next step is a limit
  that tells stalls from load. The lost packets that the report lists were sent about 25 s after the fault, by hosts that used gateway-12, which lost 48% of its time.
- **The reference run had one simulator machine with a plain UDP p99 of 5.6 s,** and a maximum of 11 s. It was an end of every lost packet that the report lists. Whether Fathom's own probes and repeated packets added to that
  machine's queue is not known: the run had 8,487 duplicates, against 875 in the one before. That would be a regression, and no run has excluded it.

The region was not run on machines, because this fleet does not hold. Its layout of 225 machines and 1,364 cores passed a rehearsal at scale 0.004.

## Without suspension, before the rule on delay

Commit 21253a3e, seed 556556125, `reference.yaml` with 45 frontends and 15 gateways of 4 cores, and 55 simulator machines of 8. One run: **valid, and failed.** [Its packets by kind](packets-of-the-fleet.md#the-baseline) show why.

| p50 / p99 | Write | Boot | Revocation | In force | Plain UDP | Lost without an exemption | Host moves |
|---|---|---|---|---|---|---:|---:|
| Limit, at a loaded trip of 2.2 | 10 | 19 | 14 | 19 | | | |
| Reference | 23 / 63 | 42 / 814 | 24 / 124 | 61 / never | 4.4 / 63 | 24 | 7,551 |

| Hop | Samples | p50 | p90 | p99 | Max | Processes of the slowest 1% |
|---|---|---|---|---|---|---|
| change: queue_and_commit | 24546 | 13.8 | 20.9 | 35.1 | 67.5 | controller-2 57% (1.18 cores, 8% stolen), controller-1 22% (1.76 cores, 6% stolen), controller-5 19% (1.79 cores, 5% stolen) |
| change: feed_to_gateway | 351842 | 3.4 | 6.6 | 14.6 | 89.0 | gateway-10 51% (0.23 cores, 23% stolen), gateway-14 15% (0.41 cores, 15% stolen), gateway-2 5% (0.38 cores, 12% stolen) |
| change: feed_to_frontend | 1063243 | 3.3 | 6.9 | 18.2 | 126.7 | frontend-13 28% (0.32 cores, 54% stolen), frontend-15 14% (0.34 cores, 36% stolen), frontend-20 8% (0.20 cores, 38% stolen) |
| boot: frontend_queue | 10434 | 0.2 | 0.6 | 2.4 | 30.2 | frontend-15 14% (0.34 cores, 36% stolen), frontend-13 11% (0.32 cores, 54% stolen), frontend-37 6% (0.39 cores, 4% stolen) |
| boot: host_round_trip | 9692 | 10.7 | 22.8 | 98.2 | 13674.9 | frontend-2 8% (0.33 cores, 10% stolen), frontend-41 6% (0.31 cores, 9% stolen), frontend-24 5% (0.31 cores, 1% stolen) |
| revocation: frontend_queue | 2556 | 0.3 | 0.7 | 2.4 | 8.6 | frontend-2 11% (0.33 cores, 10% stolen), frontend-23 11% (0.39 cores, 17% stolen), frontend-29 7% (0.32 cores, 17% stolen) |
| revocation: host_round_trip | 2342 | 9.7 | 18.1 | 49.2 | 416.9 | frontend-18 20% (0.25 cores, 2% stolen), frontend-14 8% (0.29 cores, 8% stolen), frontend-23 8% (0.39 cores, 17% stolen) |

| Fan-out, p50 / p99 of the changes | Changes | Half of the processes | 90% | The last | Which was last |
|---|---|---|---|---|---|
| feed_to_gateway | 22612 | 3.3 / 9.7 | 5.1 / 14.9 | 6.8 / 38.1 | gateway-10 27% (0.23 cores, 23% stolen), gateway-14 19% (0.41 cores, 15% stolen), gateway-11 8% (0.52 cores, 6% stolen) |
| feed_to_frontend | 22539 | 3.1 / 9.6 | 5.3 / 14.0 | 14.2 / 58.9 | frontend-13 33% (0.32 cores, 54% stolen), frontend-15 14% (0.34 cores, 36% stolen), frontend-20 11% (0.20 cores, 38% stolen) |

| Median / highest process | Own cores: computing | In the kernel | Waiting for a core | Machine, %: computing | Kernel and network | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|
| controller | 1.04 / 1.44 | 0.35 / 0.37 | 0.40 / 0.49 | 12.86 / 18.37 | 14.69 / 16.33 | 1.81 / 2.00 | 7.69 / 34.79 | 58.94 / 68.36 |
| frontend | 0.25 / 0.40 | 0.08 / 0.14 | 0.03 / 0.24 | 7.42 / 12.85 | 15.24 / 20.51 | 0.08 / 0.23 | 4.75 / 54.31 | 70.39 / 80.59 |
| gateway | 0.19 / 0.28 | 0.18 / 0.24 | 0.17 / 0.40 | 8.33 / 11.18 | 30.34 / 35.69 | 0.06 / 0.10 | 6.93 / 23.10 | 54.05 / 62.54 |
| simhost | 0.57 / 0.72 | 0.47 / 0.70 | 0.24 / 0.74 | 8.70 / 11.61 | 23.78 / 28.07 | 1.49 / 2.02 | 7.22 / 60.53 | 57.06 / 71.11 |

- **Up to the 90%, machines wait for the network.** All roles are over half idle, and the feed reaches 90% of the servers in 5 ms.
- **The last ones were the hosts of one simulator,** whose machine lost 61% of its time. They were named 245,530 times as pending in waits; those of one other machine 19,637 times, and no others. 881 waits never succeeded.

## While the rule on delay and the new write limit were built

The same layout, on new machines for each commit. All four runs were **valid, and passed.** The leader's zone, with 15 frontends and 5 gateways, was paused for 30 s. It had two of five controllers, and in the last run one. No write was refused.

| p50 / p99 | Commit, seed | Write | Boot | Revocation | In force | Plain UDP | Worst simulator, stolen | Host moves |
|---|---|---|---|---|---|---|---:|---:|
| Zone's loss | 84644b47, 966139786 | 17 / 94 | 44 / 198 | 20 / 98 | 123 / 1,673 | 4.2 / 53 | 48% | 98,916 |
| Reference | eea8006c, 658470165 | 19 / 46 | 36 / 85 | 21 / 47 | 44 / 130 | 4.4 / 33 | 40% | 1,911 |
| Zone's loss | eea8006c, 487286082 | 17 / 80 | 38 / 154 | 20 / 142 | 158 / 1,496 | 4.5 / 35 | 34% | 80,575 |
| Zone's loss | a97cd1cc, 36780691 | 17 / 45 | 35 / 119 | 19 / 82 | 90 / 1,493 | 4.2 / 31 | 44% | 89,520 |

- **These machines were quieter than the baseline's,** whose worst simulator lost 61%. So the runs do not show that such a machine now keeps up.
- **The first had the old write limit, and refused nothing either,** although one of its three remaining controllers lost 37% of its time. Only the workloads on one machine show the new limit's gain.
- While the zone was silent, the median wait took 958, 645 and 590 ms. In their worst 10 s, waits had a p99 of 2,007, 2,004 and 2,243 ms. They pass because the verdict ignores a wait that succeeds late within 5 s of a server's fault, as it did before; there were 3, 8 and 20.

## With the rule on delay and the new write limit

Commit ca920bba, the same layout, four runs in a row on one set of machines, each with a fresh cluster. All were valid. **Both reference runs passed** (seeds 679480822 and 742661724). **The first loss of a zone failed** (202831963),
and the second passed (948675684). I made no fifth run, because a pair of passes would then have been a selection. [The manual](../../docs/performance.md#the-full-fleet) has their figures.

| The reference runs, at loaded trips of 2.0 and 1.8 | Limit | p50 over the limit | Goal | p99 over the plain UDP p99 | Goal |
|---|---:|---:|---:|---:|---:|
| Write | 9.0, 8.2 | 2.6, 2.8 | | 1.7, 1.3 | |
| Boot | 17.5, 16.1 | 2.5, 2.4 | 1.5 | 3.0, 2.8 | 2 |
| Revocation | 13.0, 12.0 | 1.8, 2.0 | 1.2 | 1.4, 1.7 | 1 |
| In force | 17.0, 15.4 | 3.6, 3.5 | 2 | 5.5, 5.0 | 3 |

The second reference run:

| Hop | Samples | p50 | p90 | p99 | Max | Processes of the slowest 1% |
|---|---|---|---|---|---|---|
| change: queue_and_commit | 25198 | 13.2 | 19.1 | 27.9 | 64.3 | controller-3 91% (2.33 cores, 5% stolen), controller-4 8% (1.13 cores, 1% stolen) |
| change: feed_to_gateway | 354891 | 3.7 | 7.4 | 19.7 | 146.9 | gateway-2 34% (0.39 cores, 19% stolen), gateway-14 22% (0.38 cores, 25% stolen), gateway-12 17% (0.17 cores, 22% stolen) |
| change: feed_to_frontend | 1074734 | 3.3 | 6.6 | 16.0 | 247.3 | frontend-44 22% (0.39 cores, 24% stolen), frontend-13 13% (0.37 cores, 26% stolen), frontend-34 8% (0.29 cores, 19% stolen) |
| boot: frontend_queue | 10667 | 0.2 | 0.5 | 2.6 | 40.9 | frontend-44 19% (0.39 cores, 24% stolen), frontend-13 14% (0.37 cores, 26% stolen), frontend-35 10% (0.41 cores, 27% stolen) |
| boot: host_round_trip | 9947 | 9.1 | 19.8 | 73.9 | 348.9 | frontend-22 6% (0.27 cores, 1% stolen), frontend-8 6% (0.34 cores, 14% stolen), frontend-18 5% (0.30 cores, 6% stolen) |
| revocation: frontend_queue | 2400 | 0.2 | 0.5 | 2.3 | 25.1 | frontend-44 28% (0.39 cores, 24% stolen), frontend-7 12% (0.31 cores, 5% stolen), frontend-24 8% (0.29 cores, 11% stolen) |
| revocation: host_round_trip | 2229 | 8.6 | 17.1 | 62.7 | 302.7 | frontend-33 13% (0.31 cores, 5% stolen), frontend-44 13% (0.39 cores, 24% stolen), frontend-8 13% (0.34 cores, 14% stolen) |

| Fan-out, p50 / p99 of the changes | Changes | Half of the processes | 90% | The last | Which was last |
|---|---|---|---|---|---|
| feed_to_gateway | 22752 | 3.5 / 9.7 | 5.9 / 20.3 | 8.9 / 57.1 | gateway-14 21% (0.38 cores, 25% stolen), gateway-2 20% (0.39 cores, 19% stolen), gateway-12 17% (0.17 cores, 22% stolen) |
| feed_to_frontend | 22687 | 3.2 / 9.0 | 5.0 / 13.3 | 11.3 / 80.4 | frontend-44 16% (0.39 cores, 24% stolen), frontend-13 16% (0.37 cores, 26% stolen), frontend-35 8% (0.41 cores, 27% stolen) |

| Median / highest process | Own cores: computing | In the kernel | Waiting for a core | Machine, %: computing | Kernel and network | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|
| controller | 0.94 / 1.82 | 0.20 / 0.51 | 0.11 / 0.66 | 11.29 / 24.79 | 9.75 / 22.33 | 1.42 / 2.46 | 4.48 / 14.20 | 72.85 / 80.68 |
| frontend | 0.24 / 0.31 | 0.07 / 0.14 | 0.02 / 0.14 | 7.33 / 10.24 | 14.00 / 19.28 | 0.07 / 0.13 | 3.02 / 27.29 | 74.61 / 86.05 |
| gateway | 0.19 / 0.30 | 0.18 / 0.26 | 0.18 / 0.46 | 8.03 / 11.75 | 30.54 / 36.85 | 0.06 / 0.12 | 3.70 / 25.21 | 56.45 / 89.83 |
| simhost | 0.52 / 0.75 | 0.42 / 0.62 | 0.20 / 0.64 | 8.53 / 12.54 | 23.42 / 28.10 | 1.19 / 1.99 | 5.56 / 58.24 | 60.31 / 69.77 |

- **A starved machine no longer fell far behind.** In that run one simulator lost 58% of its time. It exchanged 1,070 TCP packets a second, against 1,040 on the median machine and 5,200 on the baseline's slowest, and its slowest version
  took 1.6 s instead of 18. That is one run each, and the baseline's machine had lost 61%.
- **Up to the 90%, machines wait for the network.** The median of each role is 56 to 75% idle. The last ones are the machines with the most stolen time.
- The write limit started only during the initial loads.

**What stands in the way.**

- **Waits in a silent zone follow the slowest of up to 30,000 hosts.** In the failed run, one simulator lost 41 to 63% of its time from 12 to 22 s, and sent almost nothing for about a second. It had 4,243 sampled versions over 1 s, and the next
  listed one 312. While the zone was silent, waits took 1,298 / 4,430 ms, against 817 / 2,229 in the other run. The verdict failed by 0.2 ms, in a window of mid-size tenants, but it had already ignored 1,751 late waits.
  That machine may not be the whole cause: the leader lost 24% of its time, some hosts had no session for 1.9 s, and one status showed hosts without a session after 10.6 s. The three earlier builds had at most 20 late waits,
  so a regression in the last changes to the hosts' failover is not excluded.
- **The failover itself takes a wait to about 2 s,** because the last hosts leave the silent frontends after 1.5 to 2.3 s.
- **Ticks are three quarters of a simulator's packets,** and so decide how much stolen time it survives. Fewer ticks would delay the reports that those waits need. Sending small tenants' versions only with the periodic ticks halved the added
  packets of 1,500 hosts, but raised the median version from about 90 to 220 ms, and was not adopted.
- **The medians miss their goals mostly in the write:** 13 ms in the leader, against a round trip of 3.6 and two fsyncs of about 1.5. [Long rounds](../decisions/shared-rounds.md) explain about 4 ms. Nothing was tried there.

`region.yaml` did not run: clusters of 244 and of 201 machines could not be started.
