# 80,000 changes per second on one machine

This continues [the cost of a write](controller-write-path.md), and amends [shared rounds](shared-rounds.md) and [the processor count](scheduler-wake-ups.md).

## Problem

`late-reuse.yaml --scale 0.02` had boots of 109 ms at 60,000 changes/s, and 11 to 17% of the writes were refused at 80,000. The machine is a VM of 32 EPYC cores, which runs three controllers,
two frontends, two gateways, two simulators of 2,000 hosts and the generator. Runs last 10 or 12 s. Times are p50 / p99 in ms.

| Offered | Write | Boot | Feed to a frontend | Its queue | Cores: controllers | Frontends | Simulators | Generator | Gateways |
|---:|---|---|---|---|---:|---:|---:|---:|---:|
| 5,000 | 5.1 / 10 | 10 / 16 | | | 3.5 | 1.5 | 2.6 | 0.7 | 0.5 |
| 40,000 | 8.5 / 19 | 12 / 23 | | | 7.4 | 4.8 | 5.7 | 1.8 | 0.9 |
| 60,000 | 19 / 56 | 26 / 110 | 5.5 / 45 | 2.0 / 46 | 8.1 | 5.0 | 7.0 | 2.2 | 1.1 |
| 80,000 | 66 / infinite | 156 / infinite | 25 / 149 | 15 / 224 | 9.5 | 3.7 | 6.0 | 3.3 | 1.2 |

- Every refusal that the controllers counted was the [limit on all writes](write-limit.md). None was a tenant's share or quota.
- **The machine is full at about 25 cores.** The kernel never got below 16% idle, while some 15 threads waited for a core. So each hand-over between two threads takes a millisecond or more.
- **The frontends used less CPU time at 80,000 than at 60,000.** They were limited by turns of the replica's lock, each of which needs several such hand-overs.

## Turns of the lock

A pending writer of a `sync.RWMutex` admits each reader once. So whatever is bounded per acquisition is bounded per turn, however idle the process is. There were three such bounds.

| Bound | Now | Gain |
|---|---|---|
| A loop sent 24 frames and ran 48 calls per turn. | It makes one more pass for each 300 µs that it has waited, up to 8. Clearances, another writer, are spaced by three times their wait. | Boots at 60,000/s: 26 / 110 to 16 / 32. At 80,000/s the frontend's queue fell from 15 / 224 to 5 / 43, and four of five runs had no refusal. |
| The feed applied 32 frames per turn. | The queue is bounded by size: 512 small frames, or 32 large ones. | After the first change the feed was the limit, at 57 to 157 ms in the median. These two were measured only together with the rows below. |
| Each controller's stable positions took a turn of their own. | After a wait of 1 ms for the lock, they are applied with the next batches, or after 10 ms. | |

Changes were already decoded outside the lock, and in parallel. Applying takes 3.5 µs per change, of which 2 are the frontend's own marks for the hosts. That is 28% of the time at 80,000/s, so shards are not applied in parallel.
The bodies of routes and public addresses are still decoded under the lock; they are 3% of the changes, and appear in no profile.

## CPU time

On a full machine, time that any role saves shortens every hand-over. The gains are µs per change in one process, from profiles of different runs, so differences below 1 mean little.

| Role | Change | Gain |
|---|---|---|
| Controller | Entries are decoded into pooled messages. Undo records replace closures, and the transaction is reused. The locks of usage, admission and audit are taken once per entry. | `BenchmarkApplyMixedWrites`: 29 allocations instead of 42, and 2,084 bytes instead of 3,028. A follower's apply fell from 20 to 16, of which allocation from 6 to 3. |
| Controller | Pebble compacts the log from 16 sublevels instead of 4, by when snapshots have deleted more of it. | 1.8 in a run of 12 s, which ends before the first compaction. A longer run gains less; that was not measured. |
| Controller | Evaluations of a wait that skip a frontend get a tenth of a core. With 2,200 waits/s and frontends 30 ms behind, each wait looked up the hosts of those 30 ms about ten times. | 7.4 to 2.6 on the leader |
| All servers | Above 40,000 writes/s, a round may last up to 10 ms instead of 5, if commits take that long. | Not measured alone |
| All but gateways | The heap grows by 3 s of allocations instead of 1, still by at most 512 MiB. Simulators had no such headroom. | Not measured alone |
| All | Saturation doubles the processor count, to at least 8, instead of enabling all. A collection uses every idle processor, so it looked like saturation, and the next one took all 32 cores. | A frontend's threads waited for 2.0 cores instead of 3.5. The latencies were within the noise. |
| Agent | A save wrote all tombstones of the last minute, which is 500 at this rate. It now writes at most 16, and the others once per 16. Ports keep their encoding. | Encoding: 6.4 to 1.1. Pebble's flushes and compactions: 2.9 to 0.9. |
| Simulator | Ten processors instead of six: 3.8 ran and 1.6 waited for a core, which left none for the packets. Raw system calls on sessions, as in a real agent. | With the collector's headroom, late packets fell from 3.3% to 0.35%. The limit of a valid run is 1%. |
| Generator | History events are encoded at once, not from cold memory. Three mutexes that every change took are gone, and there is a submitter for each 20,000 changes/s. | The flush had taken 3.7. Without the mutexes, 150,000 offered changes/s on six cores were 0.45 s late instead of 3.6. |

## Result

Runs of 12 s at 80,000/s with fresh seeds, each with the CPU time that the VM's host withheld. All passed, without a refusal.

| Build | Withheld, s | Write | Boot | Revocation | Cores of the controllers |
|---|---:|---|---|---|---:|
| Before the generator's last changes | 2.0, with a profiler | 31 / 102 | 42 / 112 | 32 / 83 | 8.3 |
| | 0.8 | 25 / 67 | 34 / 78 | 27 / 73 | 8.4 |
| | 1.9 | 28 / 85 | 38 / 102 | 28 / 91 | 8.5 |
| **Final** | under 2.9 | 21 / 62 | 26 / **64** | 21 / 55 | 8.4 |
| | 1.6 | 23 / 67 | 29 / **63** | 24 / 70 | 8.3 |
| | 1.5 | 23 / 70 | 31 / **103** | 24 / 76 | 8.5 |

A run has 240 boots, so its p99 is the third slowest. **There is no reserve.** Of six runs between those two builds, from which the host withheld 10 to 107 s, all were invalid, and four had refusals.

The marginal cost is **22 µs** per change and controller instead of 28: the cores above, less the 3.5 of the earlier build at 5,000/s. A follower's whole profile has 24 µs instead of 38.

`reference.yaml --scale 0.1 --duration 15s`, one run each, had boots of 18.3 and revocations of 14.0 at p99, against 15.1 and 13.0 before. Another run had 17.8 and 12.9. The builds also differ in all other work of that time,
and the cause was not isolated. Three alternating pairs at `--scale 0.03` on six cores of a shared machine had equal medians. Their p99 was 20.1, 20.8 and 12.5 against 11.9, 14.4 and 14.0 for boots,
and 16.8, 10.5 and 11.1 against 11.9, 26.0 and 13.4 for revocations. So a slower tail of boots is not excluded.

### Overload

One run each. The generator shares the machine and takes up to 8 cores at 300,000/s, most of them for calls that the client refuses. It is then seconds late for some tenants, so those runs are invalid, and exclude only a collapse.

| Workload | Offered for 8 to 10 s | Saved per second | Others, or afterwards |
|---|---:|---:|---|
| `late-reuse.yaml`, earlier builds | 100,000 | 73,000 to 83,000 | |
| `fathom-bench load`, with a sixth of the CPU time withheld | 100,000 | 97,000 | The next second had the offered 5,000/s, and a write took 6 / 13 |
| The same | 300,000 | 74,000 | One second of backlog, then 6 / 12 |
| `surge.yaml --change-rate 15000`: all tenants | 300,000 | 50,000 | From 2 s later no refusal, and boots of 10 / 98 |
| `surge-heavy-tenants.yaml`: fifteen tenants | 300,000 | 71,000, evenly | Ordinary tenants had no refusal; boots 27 / 85, revocations 21 / 71, in force 77 / 268 |

No run had a violation. Why `surge.yaml` saves only five eighths of 80,000 was not isolated.

## The tail is garbage collection

A later build had boots of 104 in its one quiet run, and 220 and infinite where the host withheld 20 and 44 s. With `GODEBUG=gctrace=1`, the quiet run's five slowest boots all lay in or just after a collection: two with a slow write
in the generator's, and three with a quick write in a frontend's. A collection takes 30 to 70 ms, and each process had one every 1 to 3 s. Snapshots were not examined.

The generator now has headroom for 15 s of its peak rate, on huge pages that it touches before the warm-up. So it does not collect within these runs; a longer one has a sixth of the collections. **That changes the measurement, not the servers.**
Before each series below, the VM touched 32 GB, which the series with 104 had not. The two were not measured apart. Times are p50 / p99.

| Variant | Write | Boot | Resident MB of a controller; a frontend |
|---|---|---|---|
| **The generator's headroom** (kept) | 22 / 56, 20 / 48, 20 / 52 | 29 / **62**, 28 / **60**, 30 / **76** | 1,150; 600 |
| Alternating with it: the servers also get 9 s, up to 1 GiB | 19 / 42, 19 / 45, 21 / 57 | 25 / 51, 24 / 58, 27 / 64 | 1,750; 1,300 |
| An earlier series, with 10 s in all roles | 25 / 64, 24 / 60 | 34 / 77, 32 / 79 | 1,800; 1,350 |
| That, with four clients instead of one | 16 / 39, 17 / 40 | 31 / 95, 34 / 84 | |
| That, with messages, windows and frames 4 times as large, and response parts 8 times | 19 / 55; 37 / 107 with 25 s withheld | 25 / 89; 59 / 153 | |

- More headroom in the servers gains about 8 ms for twice a frontend's memory, and was not kept. In gateways it saved 0.1 cores each, for 760 MB instead of 90.
- One write stream costs about 8 ms at this rate. Removing that does not speed up boots, so the frontends are the next limit. Larger buffers would also hide writes from admission, and were not kept.
- `GOGC=off` refused writes in all three runs, from which the host withheld 30 to 77 s. It touches 20 GB of new memory.
- Profile-guided optimization gained nothing in `BenchmarkApplyMixedWrites`: 14.2, 19.0 and 15.9 µs against 13.4, 19.9 and 15.5, on shared cores.
- 95,000/s saved 80,000, in one run with more headroom and 37 s withheld.
- The marginal cost is **25.1 µs**: 8.71 cores, less 3.07 in one run at 5,000/s from which the host withheld 45 s. The earlier 22 came from 8.4 and 3.5.

`surge.yaml --change-rate 15000` now saves about 64,000/s, and 72,000 with the larger buffers: one run each, from the run's total less 15,000 for each second outside the surge. The generator is still 3 to 4 s late, and drops
300,000 changes unsent, so the runs are invalid. **Overload thus does not keep the full throughput,** nor does it with [pinned controllers](leader-placement.md#pinned-controllers).

## What failed

- **Fewer processors for the generator.** From 4 or 8 it used 0.2 to 0.4 cores less, but was 18 to 47 ms late at p99, against 11 to 21 with all 32. A valid run has at most 20.
- **`GOMAXPROCS=6` for everything.** The median write was the fastest of all, 16 ms, but the leader looked saturated, the leaders spread, and a fifth of the writes were refused.
- **Larger messages on a write stream:** 96 KiB instead of 32, a window of 256 KiB, and response parts of 128 KiB. A write spends half of its time outside the controller's pipeline, so I expected another bound per turn.
  Three alternating runs at 60,000/s on six cores had writes of 38 / 111, 34 / 120 and 23 / 101, against 40 / 120, 38 / 104 and 24 / 99. Three pairs on 32 cores had too much stolen time to decide. It was not kept.
- **Four submitters for any rate** were 6.5 s late at 300,000/s, where one was 1.1 s late. A change that ends at once leaves a thread idle, and the submitter pays for waking it.
- **Profile-guided optimization** also compiles every package once more for each binary, for which CI has no time.
- **Touching 16 GB before a run.** I took the stolen time of a new VM's first runs for page faults of its host. It stayed.

## What stands in the way of more

A change costs about 300 µs in all, on a machine that gives 25 cores. 150,000/s would need 165.

| Part | µs per change, all processes | Floor of this design | What would remove it |
|---|---:|---|---|
| One update and one report per boot or deletion | 150 in frontends and simulators | Two TLS writes, four reads and a save: about 50 in the kernel alone | A host gets 17 updates a second here, so waiting 50 ms would merge only half of them. A real fleet has 500 times fewer per host, and its own cores. |
| Executing a write on each controller | 3 × 15 | About 9 each, in cache misses | Replicating the leader's result instead of the request. That is another log format, and followers would still update names and usage. |
| The leader's API | 10 | 5 | Two SHA-256 hashes, a check of its own encoding and five locks per write |
| Rounds, feed, snapshots, audit, garbage | 3 × 15 | | |

So the goal of 12 µs per controller is below what executing a write costs. A streamed write that reaches a controller without its shard is still forwarded as a unary call; the Go client does not need that.
