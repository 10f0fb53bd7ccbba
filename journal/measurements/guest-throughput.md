# TCP throughput of real guests

## Problem

The tenant MTU is 1,340 bytes, so 5 Gbit/s is 485,000 packets per second, each with its own verdict and authentication
tag. The agent must not also pay the kernel's costs once per packet.

## The first design (4feb2a7)

`go test ./test/e2e/guest -run '^$' -bench 'Iperf/direct/=1' -benchtime 1x`: one iperf3 stream for 3 seconds between
namespaces on two agents, over loopback, on an idle 32-core AMD EPYC VM. Each row changes one thing. Medians of 3 runs.

| Variant | Gbit/s (range) | CPU seconds of the agents per GB |
|---|---|---|
| **All techniques** | 5.61 (5.47–5.68) | 4.9 |
| Received segments are not joined | 1.66 (1.53–1.70) | 14.0 |
| The guest's kernel segments, not the agent | 2.91 (2.74–2.97) | 6.7 |
| One frame per `recvmmsg`, not 16 | 4.80 (4.72–4.86) | 4.5 |
| One goroutine per direction | 4.19 (4.15–4.45) | 3.7 |
| Handoff to the second goroutine at 256 packets, not 64 | 5.30 (5.16–5.66) | 4.0 |
| Commit e03ac93, which sums 32 bytes per carry chain, not 128 (and lacks unrelated later changes) | 5.32 (5.31–5.81) | 5.0 |

- The second goroutine gains 34% (13% through a gateway, from 3.82 to 4.33 Gbit/s) and costs 33% more CPU per byte. It
  runs only during a backlog; a guest below saturation pays one more copy of each packet. On a loaded machine it showed
  no gain.
- A handoff at 256 packets saves 19% of the CPU for 5% of the throughput, within the runs' spread. It may be the better
  setting, but it was measured only in this one case.
- The longer carry chain made `BenchmarkSegmentation` and `BenchmarkCoalescing` 15% and 21% faster on a loaded machine
  (8.2 to 7.0 µs and 8.4 to 6.6 µs per 64 kB). End to end, no gain is distinguishable.

## Every core, and fairness

In that design one lock covered the tags and the decisions, and one goroutine received everything. Eight pairs of guests got
the throughput of one, and one tenant's UDP flood cost another 15 to 20% loss.

| Option | Consequence |
|---|---|
| A state machine for each core | Each update would have to stop all of them. Not built: with one decision per run and the tags outside, the one lock is brief. |
| A fixed number of sockets, selected by a hash | A flood still overflows the queue of the ports that share its socket. Not built. |
| A socket for each port, selected by a `SO_REUSEPORT` program | In use. The kernel drops a flood, and counts it for the port. |
| A second goroutine that takes over half of each batch's work (4feb2a7) | One more copy, and every byte moves between cores. |
| Several goroutines that each take a whole batch, and write in order | In use. |

One iperf3 stream between network namespaces over veth, beside kernel VXLAN, on 8 cores of a loaded Xeon VM. Medians of 3
alternating runs. Commit cc33b25 selects these variants by environment variables; each row differs from the first in what it names.

| Variant | Gbit/s | CPU s/GB with iperf3 |
|---|---:|---:|
| One helper goroutine (`HELPERS=1`) | 9.7 | 3.02 |
| No helper | 8.1 | 2.69 |
| **Two helpers, in use** | 11.5 | 3.35 |
| No coalescing sleep (`NAPS=0`), so that acknowledgements are polled for | 9.3 | 4.03 |
| Neither that nor polling (`POLL=0`) | 10.2 | 3.28 |
| A busy socket stays in epoll (`SUSPEND=0`) | 10.2 | 3.42 |
| Batches of 4 messages, not 8 | 9.0 | 3.28 |

A later run in the same setting, as ratios to VXLAN:

| | 4feb2a7 | This design | Goal |
|---|---:|---:|---:|
| One stream | 0.32 | 0.48 | 0.5 |
| CPU per GB | 6.8 | 5.6 | 2.8 |
| Round trip | 2.9 | 2.3 | 2.0 |
| Connections per second, 1 and 16 concurrent | 0.44, 0.19 | 0.69, 0.26 | 0.5 |
| Eight pairs, Gbit/s | 6.6 | 19.0 | |

On 16 cores of an EPYC VM whose own host was overloaded, the same four ratios went from 0.27, 6.3, 2.0 and 0.13 to 0.34, 5.7, 2.1 and
0.20, and eight pairs from 5.6 to 22.2 Gbit/s, beside 3.9 for one pair. Helpers gained nothing there. Nor did polling, probably because
a round trip of 300 µs exceeds the 150 µs for which a queue is polled. A longer time was not tried.

`BenchmarkPingBesideFlood` loses no ping beside two UDP floods, with a mean of 0.4 ms (one run).

Wrong guesses and failures:

- Polling first made the round trip 455 µs instead of 80. The thread that the Go runtime wakes for a socket stops watching the
  others, and none replaces it while it polls. Starting an empty goroutine wakes one. `sched_yield` made no difference.
- On 16 idle cores of an EPYC VM, commit 33cc174 gained almost nothing for one stream (6.6 against 6.3 Gbit/s), though 8 pairs
  reached 27.7. Wake-ups were the suspect, which led to the coalescing sleep and to suspending busy sockets.
- `EPOLL_CTL_MOD` did not always signal a packet that had arrived meanwhile, which then waited for the next one. The queue now reads again.

## What limits it

Without helpers a gigabyte takes 2.5 CPU seconds. By a profile, about 0.55 are tags, 0.5 the kernel's four copies and its page
clearing, and 0.4 iperf3. That alone is 2.3 times VXLAN's total, so the CPU goal needs a larger MTU or fewer copies. New
connections are probably limited by the guest's TCP stack, which runs inside one port's ordered writes; that was not profiled.

## Path changes

`-bench PathChange` changes the offload policy under a running connection and reads the guests' kernel counters. The
table has the mean of 6 changes each way on the idle machine.

| Rate | Change | Packets queued out of order | Retransmitted segments | Timeouts |
|---|---|---|---|---|
| 1 Gbit/s | Offload | 0.2 | 0 | 0 |
| 1 Gbit/s | Return | 0 | 0 | 0 |
| Unlimited | Offload | 4.2 | 18 | 0 |
| Unlimited | Return | 1.7 | 25 | 0 |

The worst run was on the loaded machine: 339 retransmitted segments per offload at an unlimited rate, still without a
timeout. One 64 kB packet is 50 segments. Holding packets until the old path has drained was therefore not built.
