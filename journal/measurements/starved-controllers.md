# Controllers that lack CPU time

## The share

Without a fault, the three controllers of `starved-controllers.yaml` use 1.63 cores. A quarter of their mean is 0.136, so the workload's 0.14 is right; the leader gets less than a quarter of its need.

## Writes were saved after their callers had left

Clients saw about 400 changes/s, while the leader applied about 2,000. Its stream buffered 1,000 writes, which admission cannot see. With the client's queue that exceeded the callers' timeout of 2 s.
The writes were saved anyway, and their callers repeated them to learn the outcome.

Six cores of a busy machine, 4,000 changes/s offered, one run of 25 s per figure; the mean of the last 20 s:

| Variant | Confirmed per second | Links replaced |
|---|---|---|
| Before | 550 | 21 |
| A stale leader answers `resource_exhausted` instead of `unavailable`; not kept. The next rows have it, except the last. | 600 | 23 |
| Admission keeps its limit for 1 s instead of lifting it with the backlog; not kept | 350, 230 | 7, 48 |
| A stream buffer of 32 KiB instead of 128 | 1,490 | 9 |
| 16 KiB; not kept, because it allows 50,000 changes/s only below a round trip of 2.5 ms | 2,150 | 5 |
| The client sends 256 writes more than were answered in the last 500 ms | 2,320 | 7 |
| The same with 250 ms; not kept, because it limits distant clients sooner | 2,380 | 8 |
| 500 ms, and overdue requests counted in heartbeats | 1,860 | 0 |
| **The same without the second row's change** | 1,770 | 0 |

The machine's other load varied by about as much as the last four rows differ. The window is in the Go client, so other clients of `StreamWrites` can still fill the buffer.

A controller that woke from a pause sent its heartbeat before it read the socket. Every heartbeat thus said that requests were overdue, and members replaced the link after 1.5 s.

| Whole workload, one run each | Confirmed per second | Elections, links, host moves | Largest controller, MB | Boot and version p99 10 s later, ms |
|---|---|---|---|---|
| Without the fault | 4,000 | 0, 0, 0 | 402 | |
| `starved-controllers`, before | 410 | 0, 106, 3 | 292 | 113, 246 |
| `starved-controllers`, after | 1,760 | 0, 0, 193 | 306 | 67, 197 |
| `overload-sustained`, after; invalid | 2,630 | 0, 0, 0 | 413 | 136, 407 |

With 2,000 to 2,500 changes/s offered, three short runs confirmed 1,440 to 1,930, and the best short run of any kind 2,380. So the 1,760 are 91% or 74% of the capacity, and 80% is not established.
Hosts moved because their frontends were over 3 s stale; that stall was not traced. `overload-sustained` now offers 8,000 changes/s, since 4,000 were no longer twice the capacity.
Its rate fell to 1,300 for 20 s on a heavily loaded machine, which is unexplained.

## One tenant's large writes refused the others

`TestFloodingTenantDoesNotStarveOthers` failed 9 of 18 runs under the race detector with one core each, or half of one. The log held 100 ms of estimated cost, which took over 600 ms to apply, and that backlog refused every tenant.
In two runs a new limit on writes began with an empty bucket, and refused the small tenant.

The proposer now uses the client's kind of window, and a new limit starts with the floor's tokens. With that, 3 of 30 runs failed, where one large write took longer than the small one may wait. Small writes
therefore have their own window, and a leader refuses nothing for its backlog. Then 30 of 30 passed with half a core each. The test is unchanged.

## The processor count

A paused or throttled process used little CPU time, and so reduced its processors. A sample that is late by a whole interval now restarts the mean. Only a unit test shows this.
