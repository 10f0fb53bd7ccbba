# Following the bottleneck at high change rates

The first release held 50,000 changes/s. Later builds refused writes at that rate while the controllers were mostly idle, and frontends lagged from about 20,000/s.

## The client

I first suspected admission and the controllers' batching. The refusals came from the Go client instead. Its sender waited for the stream's mutex behind thousands of
callers, and since it became fair between tenants it took only 32 KiB at each turn. Callers now push to a lock-free list, and one of them queues the whole list.

One generator offered rule changes of 3,000 tenants to one controller with 200 hosts, for 6 to 8 s:

| Machine | Client | Offered per second | Saved | Write p99 ms |
|---|---|---:|---:|---:|
| 8 cores of a busy Xeon, one run each | First release | 60,000 | 59,959 | |
| | Fair, with the mutex | 60,000 | 37,824 | refused |
| | Lock-free list | 60,000 | 60,023 | 65 for small tenants |
| | Lock-free list | 90,000 | 43,608 | refused |
| Quiet 32-core EPYC, `GOMAXPROCS=8`, three runs | Lock-free list | 100,000 | all | 24 to 33 |

At 90,000/s on the busy machine, 94% of the mutex waits were for the callers' shared parent context, so a write now uses a timer. That removed those waits, but no run shows
a gain in throughput from it. Messages of 128 KiB with a stream window of 512 KiB changed nothing at 100,000/s (p99 21 ms either way), and were not kept.

## The replicas

At 150,000 changes/s, a change may take 6.7 µs of a replica's time in all. A frontend with a third of the hosts held its write lock for about 9 µs.

| Change | Effect |
|---|---|
| Prefetch a batch's tenants, ports, index entries and list neighbors | 1.69 to 0.96 µs under the lock (`BenchmarkApplyFeed`, 2,000,000 ports, one pair of runs) |
| Visit a loop's tenant only if it has direct rules | That visit was 15% of the locked time in a profile. Not measured afterwards. |
| Let the loops mark the hosts of many stable versions, under the read lock | That was 31%. Not measured afterwards. |
| Decode a backlog on all processors | Decoding takes 0.75 µs. Not measured alone. |

Applying shards in parallel was not built. A call of the sink has about 200 changes, or 0.2 ms of work, which is little more than waking the other processors takes.

A wait for a whole tenant names to every frontend the hosts that its ports have left since the last pruning. At 6,000 deletions/s that would be up to 30,000 hosts,
so a long list is now pruned every second instead of every five. This rests on that calculation alone.
