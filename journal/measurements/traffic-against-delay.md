# Traffic against a link's delay

Does the traffic that Fathom adds to a link grow with that link's delay? The [method](../../docs/benchmark.md#traffic-against-delay) is in the manual. Figures are added packets per second, in both directions together.
Each is **one run**, with two or three runs sharing 4 cores. [The tables by kind](traffic-against-delay.txt) have all runs.

## 1,500 hosts behind one link

Each round trip is a sudden increase from 0, for 40 s. Tenants send 2,100 packets/s. The workload's ticks increase with time, so the column for 0 is the same period of a control run of edfb6c6f.

| Round trip | 0 | 0.3 s | 1 s | 2 s | 4 s | 10 s |
|---|---:|---:|---:|---:|---:|---:|
| Release 5, mean | | 4,366 | 5,885 | 16,301 | 15,243 | 18,430 |
| Release 5, last 20 s | | 4,077 | 5,242 | 14,920 | 11,889 | 18,579 |
| edfb6c6f, mean | 3,112 | 2,057 | 2,318 | 2,777 | 3,080 | 3,164 |
| edfb6c6f, last 20 s | 3,328 | 1,665 | 2,065 | 2,401 | 2,651 | 3,221 |
| edfb6c6f, highest second | 4,886 | 4,892 | 4,671 | 7,428 | 5,943 | 7,351 |

Both builds add about 2,800 in the 40 s before the increase. The curve now stays at or below the control's level, but it is not flat: slow hosts get fewer ticks, and the kernel's retransmissions and their acknowledgements use up that saving as the delay grows.

The same link with 6,000 packets/s each way, of which about 41% are used, and a queue of 5 s:

| Stall | Release 5: queue 40 s later | Lost packets | Host moves | edfb6c6f: queue | Lost packets | Host moves |
|---|---:|---:|---:|---:|---:|---:|
| 1 s | 5.0 s | 4,167 | 1,248 | 0 | 0 | 0 |
| 2 s | 4.8 s | 3,762 | 1,190 | 0 | 2 | 0 |
| 3 s | 4.3 s | 6,147 | 1,424 | 0 | 4 | 48 |

The link dropped none of the new build's packets; the cause of its few losses was not examined, nor that of 124 host moves in the control. A link of 3,600 packets/s also recovered from 2 s.

## Other links

The round trip rises in steps of 25 s, or 30 s with real guests. The figures are each step's mean.

| Behind the link | Build | 0 | 0.3 s | 1 s | 2 s | 4 s | 10 s |
|---|---|---:|---:|---:|---:|---:|---:|
| A real agent | Before | 107 | 89 | 119 | 119 | 126 | 118 |
| | 01b6a0a7 | 112 | 85 | 66 | 48 | 36 | 20 |
| An uplink | Before | 182 | 121 | 136 | 175 | 212 | 204 |
| | 01b6a0a7 | 159 | 114 | 101 | 98 | 100 | 88 |
| A gateway | Release 5 | 482 | 271 | 255 | 264 | 303 | 170 |
| | 29382489 | 462 | 251 | 236 | 244 | 229 | 117 |
| A frontend | Release 5 | 978 | 864 | 366 | 394 | 265 | 173 |
| | 29382489 | 1,071 | 704 | 346 | 415 | 246 | 160 |
| The leader | Release 5 | 1,854 | 887 | 714 | 553 | 405 | 131 |
| | 29382489 | 1,779 | 824 | 656 | 452 | 308 | 140 |
| A follower | Release 5 | 794 | 843 | 811 | 672 | 285 | 149 |
| | 29382489 | 784 | 745 | 673 | 475 | 332 | 160 |

"Before" is 46f5067a, which has release 5's probes and timeouts. A server's total falls even in release 5, because its hosts and shards leave it. So the total hides the growth of single kinds, and `TestLinkTrafficDoesNotGrowWithTheDelay` also compares groups of kinds.
When the leader's round trip rose suddenly to 1 s, Raft's UDP copies raised release 5's highest second from 1,824 to 5,768. It is now 841.

## What still grew

- **The first seconds after a sudden increase.** A frontend's hosts all leave it at 2 s: one second has 5,000 packets instead of 1,300. A real agent's highest second is 452 instead of 119.
- **Dials of feeds and of Raft.** From a round trip of 2 s, a controller's link carries up to 35 SYNs per second, and a gateway's or frontend's up to 30. At 0677d893, gateways and frontends still kept their feeds.
- **A simulator with 5% of its CPU time,** without any delay: 7,779 instead of 3,041 in release 5, and 7,327 instead of 2,827 at 01b6a0a7. This precedes 39d3a3f2, which addresses it. A pause of 12 s gave 9,768 and 2,482.

## Mistakes of the measurement

- The benchmark's probes send until their change takes effect, which tripled the tenants' own traffic at 2 s. `slow-link.yaml` has none.
- A load balancer's default protocol is TCP, so the first UDP flows through one were dropped, and the simulation showed no health queries.
