# Searching for tenants that slow the others

## Method

`fathom-bench search workloads/ordinary-tenants.yaml` ran 65 cases on commit b1ad6c2, which already had compiled policy, event loops and admission by
cost. The seeds were 100 + 20 n + k, for n below 13 and k below 5. Each case was one pair of runs, with the whole cluster on one 8-core virtual machine.

Five cases passed. That says little: the machines were too small. The load alone often took 7 of the 8 cores, over half of the runs with a heavy tenant were
invalid, and the baseline's boot p99 ranged from 11 to 177 ms. Five invalid runs lost up to 23 packets of other tenants; in four of them the kernel counted full
socket buffers, and the fifth, with one packet, is unexplained. Only the outliers were followed up.

| Seeds | Heavy tenant | Effect on small tenants | Cause | Workload |
|---|---|---|---|---|
| 201, 260, 321 | Wide rules, offloaded flows, 5,000 rule changes/s | Version p99 of 7 to 19 s | The frontend's feed fell behind; see below. | `heavy-permissions` |
| 163, 282, 344 | Concurrent lists of audit records and rules | Boot p99 up to 324 ms | Audit records were charged by size, but encoding them as JSON costs more. | `heavy-reads` |
| 260 | 80,000 ports, and waits | 1.5 GB in a controller | Each wait made a set with an element per port. Commit 0509dee lists hosts instead. | `heavy-waits` |
| 181, 183, 244, 263, 301 | Many ports or wide rules, with writes or lists | 210 to 275 MB more in a controller | Not found | |

## The feed behind long steps

The first guess was that permission sets filled the hosts' TCP streams. It was wrong: the median boot was 2 s, so all hosts were late.

Each frame of the feed took the replica's write lock, and so waited for the longest step of any loop, which was several milliseconds. Frames arrived faster than
that. These are small tenants' boots with `heavy-permissions`, one run each on 8 busy cores, all invalid because of late packets:

| Change, cumulative | p50, ms | p99, ms | Changes/s saved |
|---|---:|---:|---:|
| None | 228 | 4,014 | 1,833 |
| Queued frames are applied together | 124 | 607 | 1,738 |
| Long sweeps are charged for stopping the feed | 91 | 507 | 1,588 |
| The feed keeps the lock for twice its wait | 123 | 277 | 3,243 |

The charge for sweeps cannot matter there, because a flow matches only about 8,000 ranges. `heavy-untagged-rules` was added to cover it. The median stayed near 100 ms,
the lag that admission tolerates, because indexing a wide rule in each subscriber was not charged. It is now.

All four together, on an otherwise idle 32-core AMD EPYC, in three alternating runs of 10 s (5b0b3fe and 62da76f); small tenants' boot p99 in ms:

| Workload | Before | After |
|---|---|---|
| `ordinary-tenants` | 14, 13, 13 | 15, 13, 13 |
| `heavy-permissions` | 3,196, 591, 4,212 | 48, 19, 21 |
| `heavy-untagged-rules` | 120, 53, 43 | 18, 32, 17 |
| `heavy-reads` | 59, 74, 47 | 70, 92, 30 |

`heavy-permissions` was still at 1.6 times the baseline, and 1.8 times for versions, with 2,100 changes/s admitted. The charge per byte was then tripled.

## What remains

One valid run each on 8 cores, after that change and after a tenant's lists began to take turns; small tenants' p99 in ms, with no refusal or loss:

| Workload | Boot | Revocation | Version | Round trip | Within 1.5 times or 5 ms |
|---|---:|---:|---:|---:|---|
| `ordinary-tenants` | 11.2 | 11.1 | 15.2 | 3.2 | |
| `heavy-permissions` | 15.9 | 13.0 | 21.1 | 6.3 | Yes |
| `heavy-block-list` | 16.5 | 11.7 | 19.5 | 6.9 | Yes |
| `heavy-reads` | 19.1 | 15.5 | 28.7 | 7.9 | No |
| `heavy-deletion` | 41.3 | 21.1 | 123.1 | 19.4 | No |

`heavy-deletion` starts and stops 100,000 VMs in two simulators. Their share of the delay was not separated from the product's.
