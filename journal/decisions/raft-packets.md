# Packets between controllers

On rented virtual machines a packet costs about 20 µs of CPU, and a machine carries about 100,000 a second. At 5,000 writes/s
the writes rarely met in a batch, so each took its own appends, acknowledgements, commit notices and acknowledgements of those:
19 TCP segments in all.

## Changes

1. **Deferred acknowledgements.** A commit notice causes a log write and an acknowledgement that tell nobody anything. Both now wait for
   the next real write or the next 60 ms poll.
2. **Deferred probes.** Each replica asks its leader for a read index at each poll, to know how stale it is. The request and its answer now
   wait for other traffic, and the leader confirms all requests with one round of heartbeats. A time stamp from the leader would be cheaper,
   but a follower that resumes after a pause would take buffered ones as fresh.
3. **Delayed TCP acknowledgements** on peer connections, which carry data one way.
4. **A proposal interval.** All shards of a node propose together, at most once in an interval. A write after an idle interval does not wait.

`BenchmarkController/Load/5000PerSecond`: five full controllers, the client and one subscriber on a quiet 32-core machine, one run of 6 s each.

| Version | Segments per write | CPU of all controllers per write | Write p50 | p99 |
|---|---:|---:|---:|---:|
| Before | 18.9 | 2,357 µs | 2.0 ms | 4.0 ms |
| 1 to 3 and the packed name table | 18.7 | 1,967 µs | 1.9 ms | 3.4 ms |
| and a 1 ms interval | 16.5 | 1,756 µs | 2.3 ms | 3.8 ms |
| and a 2 ms interval | 13.6 | 1,479 µs | 3.1 ms | 5.0 ms |

I expected 1 to 3 to halve the segments. They left the count unchanged, and I did not find out why; they were not measured one by one. Nor did they help
an idle controller of the full fleet much: it sent 1,300 packets a second before, and 1,000 to 1,400 after, its 42 subscribers included.

We chose 2 ms. It adds 1 ms at the median, which is half a round trip on those machines, and it bounds a leader at 500 rounds a second whatever
the write rate. In the full fleet a controller then sent 6,000 to 16,000 packets a second at 5,000 writes/s, and no more in samples at 50,000.
