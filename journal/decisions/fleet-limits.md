# The full fleet with tenant isolation, failover and shard placement

The aim was lower latency than 4feb2a7 on the large layout, the same promises on 80 cores, and 150,000 changes/s. None was reached.
[real-machines.md](../measurements/real-machines.md) describes the machines, and [docs/performance.md](../../docs/performance.md) has the layouts and the figures marked "See docs".
Figures are p99 in ms of boot, revocation, version, small tenants' version, and offload. Cores are those of controllers, frontends and gateways. Each row is one run.

## The reference workload, large layout

| Commit | Simulator cores | Duration | Latencies | Cores | Verdict |
|---|---:|---|---|---|---|
| ffb6da5 | 3 | 75 s | 172, 84, 288, 211, 226 | 10.8, 50.5, 10.1 | No violation |
| 4feb2a7 | 3 | 30 s | 96, 52, 238, 235, 146 | 9.7, 36.9, 8.2 | 459 packets lost in the warm-up |
| a8dab83, 600 ms version interval | 3 | 30 s | 113, 61, 665, 121, 136 | 11, 38.5, 9.9 | Passed |
| 166cedf | 4 | 75 s | See docs | 9.8, 37.0, 10.3 | Passed |
| 4feb2a7 | 4 | 75 s | 97, 46, 230, 228, 168 | 8.6, 34.4, 8.3 | Passed |
| f6a0dd2 | 4 | 75 s | See docs | See docs | Passed |

On the same machines, small tenants' versions are twice as fast as in 4feb2a7, and the median offload fell from 86 to 67 ms. Large tenants' versions take
2.4 times as long, boots and revocations are 5 to 40% slower, and all roles use more CPU. The later workload also waits for 2.8% of its changes.

The wrong guess was that cheaper version messages could be sent more often. The process's cost fell, but the tunnel's did not, and a host's round trip rose to
31 ms at the median. The default interval therefore became 600 ms. Hops at 166cedf, p50 and p99: commit 12 and 39, feed to a frontend 20 and 42, frontend
queue 0.2 and 3, host round trip 10 and 31. The feed hop includes the clocks' difference, which made it negative in another run.

On one 32-core machine at scale 0.1, three alternating pairs of 30 s gave one valid pair; in the others the machine's host was overloaded. 4feb2a7 had
31, 9, 176, 176 and 54 ms with 2.1, 3.0 and 2.1 cores, and f6a0dd2 had 30, 21, 266, 41 and 66 ms with 2.2, 4.9 and 2.3.

## 80 cores

At bde3230 the frontends lost their sessions during the initial load and did not recover. They now [pace themselves](version-interval.md). At 61fe379 the load
ended after 71 s, and the run failed with 2,369,564 lost packets. Hosts kept leaving, to 183,000 connected, and returned about 40 s after the changes ended.

Of a frontend's two cores, the tunnel and the machine's init process took 0.8, and other guests 0.4. Each gateway's tunnel thread was at 92 to 95% of a core.
Controllers used 11.1 cores and gateways 5.5, so the aims of 3 and 4 are missed whatever the network. Frontends grew to 2.2 GB and controllers to 4.3 GB;
the cause was not found. Another division of the 80 cores was not tried.

## Change rate

4feb2a7 kept its promises at 50,000/s for 25 s, without waits, on an earlier set of machines. No later commit has done so for 60 s.

| Commit | Controllers | Outcome at 50,000/s |
|---|---:|---|
| 166cedf | 5 | 5.7% refused and 9,055 packets lost, with 52,437 device drops. Invalid: [the client's lock](../measurements/high-change-rate.md) made the generator late. |
| 61fe379 | 15 | See docs. A commit took 18 ms at p99, the feed to a frontend 2,454. |
| 0d747a3 | 5 | See docs. A commit took 119 ms at p99, and controllers used 21 of 40 cores. |

With five controllers, admission probably goes on shedding because its latency target falls above half of the cores; no other setting was tried. With fifteen, the
frontends are the limit. At 166cedf one used 1.5 cores with a flat profile: event loops 55%, the feed 15%,
garbage collection 13%. A run at 25,000/s never started, because a simulator machine failed. Neither 150,000/s nor scale 2.5 was run.

## The loss of a zone

At a8dab83, an invalid run had 65,636 violations. Five were of enforcement: after a delay of over 1 s, a UDP answer was taken for the opening packet of a new
connection. Commit a5d6568 fixed that, and the run at 166cedf had only losses. Its gateways' devices dropped 198,000 packets, but the losses were not traced one by one.
