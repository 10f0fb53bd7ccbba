# TCP throughput of real guests

## Problem

The tenant MTU is 1,340 bytes, so 5 Gbit/s is 485,000 packets per second, each with its own verdict and authentication
tag. The agent must not also pay the kernel's costs once per packet.

## What each technique gains

`go test ./test/e2e/guest -run '^$' -bench 'Iperf/direct/=1' -benchtime 1x`: one iperf3 stream for 3 seconds between
namespaces on two agents, over loopback, on an idle 32-core AMD EPYC VM. Each row changes one thing. Medians of 3 runs.

| Variant | Gbit/s (range) | CPU seconds of the agents per GB |
|---|---|---|
| **As committed** | 5.61 (5.47–5.68) | 4.9 |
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

## What limits it

A profile of the sending agent with one goroutine, on a loaded machine: system calls 38%, GMAC 27%, the rest of the
forwarding logic 17%, segmentation 14%. One lock per host covers GMAC and the forwarding logic, which bounds a host however
many guests and cores it has. Four streams reach 6.5 Gbit/s. Computing tags outside that lock was not tried.

The queue before a saturated agent is first in, first out. On the loaded machine, a ping beside iperf3 took 4.6 ms on
average.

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
