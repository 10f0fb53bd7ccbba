# Sharing a controller between tenants

The first design had a limit on writes per second, a deficit round robin queue for each shard, and a client that retried every refusal
for 10 s. The flood and overload workloads, and a trial of the commands, found five faults in it.

| Problem | Change |
|---|---|
| The rate limit counted writes, and a write may have 1,000 operations. The result of each is retained for 60 s. | Operations are limited too. |
| The queue was fair, but the log is first in, first out, and held three large writes of one tenant. | A tenant with 1,000 operations in the log is passed over, and a large write gets its own entry. |
| Controllers accept more than frontends can apply. At 15,000 changes/s on a loaded machine nothing was refused, and small tenants' versions took 6.9 s at the median. | The operation limit falls as replicas lag. |
| All 107,400 failures of one overload run were client timeouts. | A write expires after 700 ms in the queue, and the client returns a refusal after 1 s of retries. |
| Each controller had its own token bucket, so five writes at once passed a quota of one a second. | A controller also counts the writes that others admitted, as it applies them. |

`BenchmarkController/Load/Flood` has 64 writers of 1,000 operations in one tenant, beside 5,000 writes/s of other tenants. On a quiet machine
the others' p99 fell from 116 ms to 11 ms (two runs: 11.0 and 10.7). That is the first two changes and the slower retries together, and the flood
also got its own connection in between.

## Following the replicas' lag

A fixed quota that frontends can always carry would waste capacity, and would not stop many tenants at once. Additive increase
with multiplicative decrease needs state and tuning for the delay in the loop. Neither was built. Instead the limit is a function of the lag alone:
40,000 operations/s, halved for each 80 ms above 100 ms. The lag settles where the heaviest tenants are cut to what the pool can apply, and
lighter ones are not refused.

The lag is that of a majority, at each member's last report, so a paused or starting member refuses no writes. A controller always admits
500 operations/s, because replicas may lag for another reason.

## Queues that no limit could see

At 200,000 offered writes/s latency rose to 4 s with no refusal: the backlog was in front of the controller's queues.
The stream's receive buffer is now 512 KiB, and the client refuses new writes once it has been unable to send for 250 ms. Against one controller
limited to one core, 100,000 writes/s then gave 253,423 failures of 600,000 instead of none. The generator was seconds late on that loaded machine,
so those runs do not show how quick the refusals are.

5,000 unary writes/s against the same controller collapsed: about 24,000 of 30,000 timed out after 40 s. Go's HTTP transport dials once for each call
that finds no free stream, and the handshakes then took all of the controller's time. The client now dials each controller one connection at a time,
and a repeat had no failure.

On real machines at 50,000 writes/s, clients saw a p99 of 481 ms, while the controllers timed only 0.1% of writes above 128 ms. So writes waited
before they were read. A tenant's first write on a controller looked up its quota under the shard's lock, in the goroutine that reads the stream, and a busy
shard holds that lock most of the time. The state machine now maintains those summaries, and admission takes no lock of a tenant shard.

## Flood and overload, end to end

No earlier run of `flood.yaml` or `overload.yaml` was valid. At scale 0.1 the simulators saturated the machine. At 0.03 the same files got no refusal:
9,000 changes/s is within a tenant's quota, and 45,000 within the cluster's capacity. At 150,000/s on 12 shared cores the generator fell 1.4 s behind, and 98% of failures never left it.
Now the flood is 30,000/s at scale 0.03, and the overload is 60,000/s against controllers of one core each. A change to a resource whose creation was refused is skipped, which removes about 12% of that.

Two earlier edits of the workloads stay. Late address reuse raises the offered load, but no longer tests immediate reuse under lag. The flooder's own client
models separate tenants, and leaves tenants that share one client untested.

| Fault | Change |
|---|---|
| The client sent each refused write four or five times over a second, and a deadline during the last attempt made its outcome unknown. | No retry above 1,000 refusals/s, or near the deadline. Not measured alone. |
| Queue limits are per shard, so a load spread over shards saturated the CPU first. Writes were refused after 700 ms, or timed out. | `LoadShedder` limits a controller's pending writes while its latency stays high. |

A fixed limit on pending writes was not built, because it would refuse the backlog of an election. These runs of `overload.yaml --scale 0.03` had a 32-core VM to themselves.
"Off" disables only the shedder, and lasts 18 s instead of 30 s.

| Load shedding | Refused | Expired unsent | Other failures | Refused call p50, p99 ms | From due time p50, p99 ms | Recovered boot, version p99 ms | Verdict |
|---|---:|---:|---:|---:|---:|---:|---|
| On | 86,297 | 0 | 0 | 34, 159 | 38, 369 | 14, 172 | Passed |
| On | 86,273 | 1 | 0 | 37, 209 | 41, 626 | 13, 172 | Passed |
| On | 101,344 | 1,370 | 0 | 63, 309 | 73, 1,245 | 14, 171 | Invalid: generator 153 ms late |
| Off | 31,724 | 33,897 | 8,077 | 131, 1,700 | 1,337, 6,968 | 13, 173 | Invalid: 445 ms late |
| Off | 3,887 | 4,754 | 0 | 916, 1,000 | 1,342, 3,684 | 16, 172 | Invalid: 83 ms late |
| Off | 12,967 | 13,744 | 40 | 352, 999 | 1,400, 5,407 | 13, 174 | Invalid: 29 ms late |

Shedding saves fewer writes: 149,000 to 177,000 against 209,000 to 291,000. Without it, the backlog is saved seconds late. The VM also waited longer for its host's CPUs in the "On" runs,
so the cost in throughput is not isolated.

The first limit was 100 ms of work. It saved 121,000 to 205,000 writes, refused calls had a p99 of 165, 478 and 916 ms, and one run of three was valid. The limit of 50 ms
came together with a heap ballast in the generator. With both, 50,000 changes/s had no refusal but a write p99 of 117 to 186 ms, on a busy host; before, 28 and 35 ms on a quiet host and 1,987 ms on a busy one.
The ballast was not ruled out as a cause, so only workloads with surges have it.

The default quota stays at 20,000 writes/s. That is twice the goal for one tenant, and a flood held to it left small tenants a boot p99 of 19, 24 and 60 ms.
The limit of 40,000 operations/s admits the largest tenant's bulk load in about a second.

## Charging cost instead of operations

The limits above counted operations. A write of 1,000 priority updates is applied in 27 ms and has 2.7 MB of results and changes, against 6 ms and
0.25 MB for 1,000 boots, and dry runs, lists and waits were free. One step, `admission.Controller.Admit`, now replaces the operation limit, the lag formula,
the load shedder and the three bounds of the queue. They were removed together, so their separate effects were not measured. Call count, request bytes, decoded size, stream
capacity, queue age and the log window remain as bounds on memory, and were not measured by removal either.

The cost is a model, fitted to those two writes and to a single boot (15 µs). The measured time counts only above the model and up to a cap, because it includes preemption.

Each row is one 10 s run on a quiet 32-core machine, with 3 controllers. Latencies are the ordinary tenants' p99 in ms; none of their writes was refused.

| Workload | Admission | Boot | Revocation | Version | Controller MB | Saved per second |
|---|---|---:|---:|---:|---:|---:|
| `ordinary-tenants` | By cost | 13.5 | 10.3 | 16.6 | 58 | |
| `large-results` | By operations | 38.8 | 33.1 | 56.6 | 214 | |
| `large-results` | By cost | 14.9 | 19.8 | 22.4 | 92 | |
| `overload-heavy-tenants` | By operations (invalid: generator 46 ms late) | 190 | 182 | 315 | 295 | 32,300 |
| `overload-heavy-tenants` | By cost | 120 | 117 | 172 | 238 | 18,200 |

A first version allowed one largest write and 1 s of reads every second. Boot p99 was 44 ms on a busy machine, so both now get about a third of that after a burst.
A write is still applied in one step. Splitting it would need transactions that stay open across log entries, and was not built.

The overload misses the goal of 1.5 times the usual latency, and the lower latency costs the heavy tenants almost half of their throughput. I guessed that refusing
60,000 writes/s kept the controllers busy, and built a throttle in the client (commit e2352f8). Boot p99 was 101, 149 and 117 ms with it, and 142, 140 and 107 ms
without, so it was removed. These controllers have one core, which stayed about 75% busy with three collections a second. The likely limit is that a write waits
for 10 ms slices of compactions, snapshots and collections at each of its steps; that was not confirmed.

## CPU time per write

Applying a small write takes 15 to 24 µs on each replica, so five controllers need about 100 µs for it. The rest is paid per
round: packets, fsyncs and wake-ups. These are two runs each of `BenchmarkController/Load/5000PerSecond` on 8 cores of a busy machine.

| Proposal interval | All five controllers, µs per write | With rounds aligned by the wall clock |
|---|---:|---:|
| 2 ms | 845, 869 | |
| 5 ms | 564, 500 | 462, 577 |
| 10 ms | 465, 482 | 447, 458 |

Five real 4-core machines with 24 subscribers gained much less, in one run each: 6.9 cores at 2 ms, 6.7 at 5 ms aligned and 6.3 at 10 ms aligned, with a
write p99 of 48, 40 and 44 ms. We chose 5 ms, aligned. Applying a write takes about 60 µs there, which is 1.5 cores in all.

## Shedding too early

The overload runs above started shedding at 30 ms above the usual latency. On real machines that held five two-core controllers to 12,900 writes/s at about
one core each. Unless a backlog is growing fast or the cores are saturated, shedding now starts at 100 ms, and aims at the usual latency only while it refuses at least 45% of the load.
Without the test for saturation, a one-core controller saw 40 ms while its clients waited 750 ms, and shed nothing for 8 s.
Aiming at a latency that it could not reach then cut it from about 24,000 to 6,000 writes/s, so the budget stays above half of the measured capacity while the excess is below 100 ms.

## Shedding that did not end

Refusing 45% of the load selected a target that refusals could not reach, so that state sustained itself. The budget also stood still while only large writes arrived.
Unit tests reproduce both. They probably explain the 3,500 refusals with which the full fleet took 33 s to load, against 18 s in the first release.
The target now follows the CPU utilization: 100 ms above the usual latency up to 50%, and 5 ms from 70%.

Each row is three 10 s runs of `overload-heavy-tenants.yaml` on a quiet machine, and includes the rows above it. No ordinary tenant was refused.

| Design | Saved, thousands per second | Boot p50 ms | Boot p99 ms |
|---|---|---|---|
| Target by the refused fraction, rounds of 5 ms | 18, 28, 33 | 21, 50, 73 | 102, 230, 277 |
| Target by utilization, rounds of 1 ms | 22, 20, 24 | 49, 50, 54 | 160, 192, 179 |
| Rounds of 1 to 5 ms by utilization | 19, 26, 23 | 44, 39, 47 | 225, 169, 166 |
| "Divide audit insertions and snapshots into steps of 1 ms" (reverted) | 20, 24, 19 | 26, 35, 34 | 160, 172, 151 |
| A bound on a shed tenant's writes in progress (kept), and half the lowest budget (not kept) | 15, 17, 11 | 24, 28, 24 | 79, 87, 94 |

The goal of about 20 ms is missed. The single core stays about 85% busy whether it saves 11,000 or 26,000 writes/s, so refusing more frees little of it. In a profile
at 9,000 saved writes/s, receiving and answering the offered ones took about 40% of the CPU time. In an execution trace, most slices above 7 ms were appliers, not background work.

With five controllers at 5,000 writes/s on loopback, one run each, rounds of 1 ms gave a write p50 of 3.0 ms at 9.6 cores, and 5 ms gave 6.4 ms at 6.1 cores. So the
interval now grows from 1 to 5 ms between 30% and 60% utilization, without alignment. Ten shards instead of 30 gave 2.8 ms at 9.3 cores, so the default stays.

## Memory of one busy tenant

One tenant at 19,000 writes/s for 125 s took a controller to 534 MiB. With the feed limited to 16 MiB per shard, a run with one controller peaked at 477 MB, and no write failed.
The live heap was 172 MB, of which 131 MB were the request log's 2.1 million records and their index. With the collector's headroom, those alone reach the goal of 200 MB.
Meeting it needs a request log on disk, which was not built.
