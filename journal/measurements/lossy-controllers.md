# Three lossy controllers delay changes

**Found by** a model's [independent check](independent-check.md). **Fixed** by [datagrams](../decisions/lossy-controllers.md). While three of five controllers lost 30% of their packets, the latency promises were missed. No answer was wrong.

**Likely cause.** Every quorum includes a lossy member. TCP repeats a segment after at least 200 ms and doubles that, so three losses in a row, 2.7% of all cases, take 1.4 s on one hop.

**Tried.** A minimum retransmission timeout and delayed acknowledgements of 20 ms, with linear timeouts for thin streams, on all connections between daemons.
One invalid run each on four busy cores, with 20 s of loss:

| | Boot p50, ms | Boots that timed out, of 3,000 | Failed writes |
|---|---:|---:|---:|
| Unchanged | 975 | 519 | 406 |
| With those options | 358 | 96 | 5 |

That still misses the promises, and was not kept: older kernels lack the options, their effect on a loaded fleet is unmeasured, and the sockets of API clients are not Fathom's to set.

A second attempt set such options for every socket, the clients' too, and varied the congestion control. Each figure is one run of the test, on four cores:

| Minimum timeout | Congestion control | Boot p50, ms | Boots that failed, of 500 | Elections |
|---|---|---|---|---|
| 200 ms, doubling | BBR | 273; 1,368 | 2; 88 | 43; 133 |
| 200 ms, doubling | Reno | 503, invalid | 13 | 55 |
| 20 ms, linear | BBR | 545; 2,036, both invalid | 4; 137 | 146; 82 |
| 20 ms, linear | Reno | 359 | 0 | 183 |
| 8 ms, linear | BBR | 1,192 | 67 | 102 |
| 8 ms, linear | Reno | 658 | 2 | 125 |

The best p99 was 2.1 s, and equal runs differ more than the options do, so the first attempt's gain may have been chance. The elections suggest that connections still
stall for over 400 ms. Between two lossy controllers half of the packets are lost. Sending Raft's messages and the feed as repeated datagrams was not tried.
