# The full fleet with ticks and shared rounds

The aims were a version p99 of 260 ms, every promise through the loss of a zone, and a fleet on 80 cores. The first was reached.
[docs/performance.md](../../docs/performance.md) has the layout and the runs of bf0159d. Each row is one run; some were of a commit before its rebase. Latencies are p99 in ms of boot, revocation and version.

## The reference workload, large layout

| Commit | Latencies | Tenants' round trip | Lost packets | Note |
|---|---|---:|---:|---|
| First build with ticks | Version 301 | 54,000 | 4,060,000 | Underlay checks, and hosts that avoided most gateways for lag, congested the rest. |
| Second build | | | | Gateways still answered 650,000 probes a second. |
| 742f0e1 | 1,164, infinite, 275 | 2,453 | 3,667 | Probes congested the gateways for the first 10 s. |
| e83338a | 181, 41, 213 | 309 | 760 | Fewer [subpath probes](../decisions/liveness.md#probes-that-sustain-congestion); 3 s of congestion |
| 88ddef6 | 786, 161, 252 | 2,722 | 5,134 | Gateways with `GOMAXPROCS=4`. The guess that too few processors started the congestion was wrong; they cost 8.9 cores instead of 5.8. |
| 3b7156f | 92, 48, 211 | 28 | 343 | No congestion. One gateway's device dropped 447 packets in the warm-up. |

Every run counts 24 or 25 elections, or more, at controller-1. The logs of one run show the leaders gathering there after the bulk load; a run that began 40 s after its load had none.

The two runs of bf0159d differ mostly in their writes, with medians of 27 and 17 ms. The controllers' old data had been deleted just before the first; that cause was not verified.

## The loss of a zone

| Commit | Worst 10 s while silent | Refused writes | Lost without an exemption |
|---|---|---:|---:|
| e83338a, gateways with `GOMAXPROCS=4` | 1,244, 694, 1,465 | 6,286 | 0 |
| bf0159d | 527, infinite, 700 | 4 | 11 |

In the first run, all shards went back to controller-1 1.3 s after its return, while 20 frontends and gateways caught up. A controller that has returned now gets no leaders for 5 s. That change has no test, and
the second run also has others. Writes still took 1.2 s at p99 around the return, and leaders changed 155 times. Sparse flows lost packets after more than 1.5 s, as they also do on one machine. The six revocations that timed out were not traced.

## 80 cores

5 controllers of 4 vCPUs, and 18 frontends and 12 gateways of 2. On a frontend's machine the tunnel and stolen time took about 0.8 vCPUs. The frontends have too few files for standby connections.

| Commit | Result |
|---|---|
| f6e016c (frontends only) | Hosts never all connected: 758,634 moves without load. |
| bf0159d | Loaded in 73 s, and all hosts stayed connected. 3,730 changes/s saved. Cores: 5.7, 10.8, 2.8. |
| bf0159d, traffic 40 s after the load | 4,503 changes/s saved. Cores: 5.3, 10.3, 3.0. |

In both of the last runs, gateways answered 17 to 18 million probes and received 2.2 million tenant packets, their sockets overflowed by 8 million datagrams, and plain UDP probes took over 11 s at p99.
The cores are thus not those of a working fleet. Congestion still makes hosts probe more, and each change of a gateway's state is still a message to every host. Those two remain to be removed.

## Not measured

A restart of all servers: the attempt reused the gateways' witnesses with erased controllers, which correctly refused to serve. Also not run: 15 controllers, scale 2.5, and a soak.

## 50,000 changes/s on one machine

At scale 0.05, one invalid run per variant on a contended machine. A busy frontend that acknowledges behind its queue lets 29,600 changes/s through, no more than one that stops
acknowledging. One that always acknowledges lets all through, with a boot p99 of 3.1 s and no finite wait. The single event loop is probably the limit: it is 69% busy at 29,000 changes/s.
Another cause was found by reading, and not tested: the acknowledgement waits in the queue of small tenants' versions, which has one tenant's budget. Its delay may thus show that budget and not the loop's backlog.
