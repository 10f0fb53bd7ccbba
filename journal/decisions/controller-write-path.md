# The cost of a write

The goals are 50,000 writes/s on five controllers of 8 cores, 10,000/s in one tenant, and little delay for a write of 1,000 operations.
Figures are from `BenchmarkController`, with 2,000,000 ports and all five controllers and the client on one quiet 32-core machine, unless stated.

## Roofline

| Stage | Bound | Measured at 50,000 writes/s on 8-core machines | So it ends at |
|---|---|---|---|
| API | A unary Connect call costs 75 µs, so the client streams | About 10 µs in the stream's reader | 100,000/s for each stream |
| Raft and fsync | One round trip and one fsync | At most 500 rounds a second for each leader | Not limited by the write rate |
| Apply, on every controller | 4 to 6 µs with warm caches, plus 0.3 µs for each miss | 30 µs | 33,000/s for each shard, and 33,000/s for each core |

Apply is the limit, and cache misses are most of it. More controllers add no throughput, because each applies every write.

## Garbage collection

Two B-trees of names held 240 MB with 4,000,000 string pointers, and one collection took 0.64 s of CPU. `packedmap` stores the same records in
160 MB of leaves without pointers. With the smaller log in memory and the changes in [raft-packets.md](raft-packets.md), one run each:

| | Load 2,000,000 ports | Write p99 at 50,000/s | 1,000 boots, p50 | Resident after that |
|---|---:|---:|---:|---:|
| Before | 12.6 s | 188 ms | 27 ms | 2,614 MiB |
| After | 6.9 s | 11 ms | 15 ms | 2,110 MiB |
| and huge pages for the heap | 5.9 s | 17 ms | 17 ms | 2,121 MiB |
| Later, `GOGC=100` | 6.7 s | 11 ms | 15 ms | 2,050 MiB |
| Later, `GOGC=50` (chosen) | 7.1 s | 13 ms | 16 ms | 1,621 MiB |
| The same, while the machine's host was busy | 9.2 s | 59 ms | 16 ms | 1,581 MiB |

I expected huge pages to cut the cost of misses. They left the CPU per write unchanged (335 against 340 µs), so they were dropped.

## A write of 1,000 boots

Medians from temporary time stamps, on a shared machine with three controllers and 600,000 ports:

| Stage | ms |
|---|---:|
| Client copies and sends; controller decodes | 1.1 |
| Encode and check for unknown fields | 0.2 |
| Resolve 1,000 host names | 2.0 |
| Proposal interval and encoding | 0.7 |
| Replicate and fsync | 2.6 |
| Decode and execute | 6.4 |
| Retain the result and publish to the feed | 0.5 |
| Name hosts, send, and decode the response | 3.5 |

The feed does not wait for the last row. Unknown fields were first found by reflection, and are now found in the encoding. Comparing every fourth key in a leaf,
smaller leaves, and encoding a port's inverse only on rollback took `BenchmarkApplyBootBatch` from 5.9 to 4.7 ms (medians of three alternating runs, shared machine).
What remains is flat: 28 allocations for each port. Executing before the commit would hide one round trip, but needs a second copy of the state to read from, and was not built.

## Departures

The hosts that a port has left were a map of maps, which cost misses on each deletion and was copied under the shard's lock for each snapshot.
They are now an append-only list that snapshots share. This was not measured alone.

## Toward 80,000 changes/s

| Change | What it gained |
|---|---|
| The save beside the credentials starts at the commit, once for all shards of a round, and runs while they apply. Large batches of results are returned in parallel. | A prototype took the median write from 5.0–6.8 to 4.5–5.1 ms at 500/s, and the stage that returns results from 3–105 to 1.7–2.6 ms at 100,000/s. |
| The record of a save is built in one pass. It was merged once per shard. | 22 of the leader's 140 allocations per write at 20,000/s |
| The index of retained results is one table with linear probing instead of two maps. | The maps' lookups and growth were about 2 µs per write in a profile. Not timed alone. |
| Audit entries and charges are passed on per log entry, after its writes. | Not measured alone |
| A stream's long messages are started by up to four goroutines. | Its one reader used 56% of a core at 75,000/s. Not measured alone. |

The save cannot start before the commit: it would name an entry that a new leader may replace, which a restart takes for a rolled-back disk. Excluding it from the length of a round gave another 0.7 ms for 4% more CPU time and no quicker boot, and was left out.

A follower's profile at 75,000/s, before the [smaller catalog and the larger headroom of the collector](controller-memory.md), had 40 µs per change: 11 in the catalog, 10 in the rest of apply, 3 in the collector's workers, 2.4 in Pebble's
flushes and compactions, and 2 in waits. Allocation was 6 of those, spread over 55 objects. No single function is over 4%. The leader adds 21 µs, half of it in the API.
The audit store orders an hour's entries by tenant, so its compactions grow with the rate for longer than these runs last.

`late-reuse.yaml --scale 0.02 --duration 12s` on 32 cores, with the other changes of this release up to 63e8d7ca. One run each, on a host that withheld 2 to 8% of the CPU time. Times are p50 / p99 in ms.

| Changes/s | Write | Boot | Cores: three controllers | Two frontends | Verdict |
|---:|---|---|---:|---:|---|
| 5,000, release 4 | 5.0 / 10 | 9.3 / 14 | 3.4 | 1.2 | Passed |
| 5,000 | 10.5 / 24 | 14 / 28 | 3.0 | 1.5 | Passed |
| 5,000, at 60ca282b | 5.2 / 9.9 | 9.5 / 14 | 3.6 | 1.6 | Passed |
| 60,000 | 17 / 49 | 25 / 109 | 7.9 | 5.1 | Passed |
| 80,000, twice | 90; 43 / infinite | 164; 83 / infinite | 7.9; 8.8 | 3.5; 4.1 | Invalid; 17% and 11% refused |

**80,000 is not reached, nor a marginal 25 µs:** it is 26 to 30. I take the second row for stolen time, because two alternating pairs at 1,500/s on five cores had median writes of 4.2 and 3.2 ms against release 4's 5.6 and 4.0, at equal CPU time.

The controllers are no longer the first limit. With `fathom-bench load` and 2,000,000 ports, three of them saved 100,000/s at 23 / 78 ms, where release 4 saved at most 71,000. They saved 60,000/s, half of it in one tenant of 500,000 ports, at 7 / 25 ms.
At 80,000 with every host connected, the feed's median delay was 36 ms to frontends and 1.5 to gateways, and a frontend's queue had a p99 of 284, although frontends used fewer cores than at 60,000. The feed and the
event loops exclude each other there through the replica's lock, which is the next suspect. It was not isolated.

[80,000 changes per second](change-rate.md) confirms that, and continues from here.
