# The harness at the size of a region

## Problem

`region.yaml` has 500,000 hosts, 19,000,000 ports, 1,000,000 tenants and about 16,000,000 rules and routes. A machine of its cluster has at most 8 cores and 32 GB, and the
whole cluster waits while the harness plans and loads. The figures below are from 3 shared cores, at the scale stated; the last column multiplies them, and is not measured.

| Stage | Scale | Before | After | At scale 1 |
|---|---:|---|---|---|
| Plan: time; allocated | 0.2 | 5.6 s; 4.0 GB | 4.2 s; 1.7 GB | 21 s; at most 8.4 GB |
| Plan during the measurement: live memory; objects | 0.2 | 646 MB; 4,010,000 | 596 MB; 249,000 | 3 GB; 1,200,000 |
| History | 0.01 | 31 MB | The same | 3 GB, and 2 to 3 more for the reports of large tenants |
| Largest event, the final read of the largest tenant | 0.01 | 1.2 MB | The same | 116 MB, of a block's limit of 256 |
| Check: resident memory | 0.01 | 738 MB | 479 with `GOMEMLIMIT=600MiB`, 248 with 200 | Over 70 GB before; now what the machine has |
| Check: CPU time | 0.01 | 6.0 s | 6.4 in one pass; 7.3 and 9.1 with those limits | About 1,300 s, with 700,000,000 reports |

## The check

The decoded writes of the initial load, the states of every port and rule, and one timeline for each host of each tenant were all in memory together.

| Option | Assessment |
|---|---|
| Compact states without pointers | Perhaps a factor of 3, by making the reference model as intricate as the product. It is worth something only while it is plain. |
| Judge a sample of the tenants | A single wrong packet is what the checker is for. |
| Leave the initial load out of the history, and derive it from the seed | The checker would trust the plan instead of the API's answers. |
| **Judge the tenants in partitions** | Only isolation and the uniqueness of port IDs relate two tenants, and both need just the tenant of each port. |

A first pass collects that map, the flows, the clocks and the faults. Each further pass reads one partition. It finds an event's tenant in the encoded bytes and decodes only its own, so the
events are decoded twice in all, not once per partition. Reports and packets are still decompressed in each pass. The number of partitions follows from the stored sizes: the 9.6 MB of events and
14.6 MB of reports at scale 0.01 had 289 MB live at the peak, and the factors of 40 and 6 allow 470. Every test of the checker also runs with several partitions, and requires the same result.

One tenant cannot be divided. The two of 1,000,000 ports take an estimated 2 to 3 GB each.

Judging an answer `in_force` visited every host of its tenant. It now costs one search per changed port. An answer without `in_force` still visits them all, so a run in which the waits of a
tenant on 100,000 hosts fail takes about 30 ms longer for each.

## The load

- The generators' shares are balanced by changes and ports, so the first one gets little but the bursting tenant. It would have waited 5 minutes for the others' ports, and given up. It now waits while VMs are being added.
- With 256 tenants at a time and the 26 ms per write that 200,000 hosts showed, a million small tenants would take 100 s whatever the servers can do. The limit is now 128,000 operations, and at most 1,000 tenants. On one machine, where
  the cores are the limit, that gains nothing: 14.8 and 17.2 s before, 18.0 and 16.3 after, at scale 0.004. With a slow network it is unmeasured.
- 200,000 hosts loaded 3,000,000 operations in 32 s. At that rate a region takes 6 minutes. Every replica receives every operation, so fewer frontends probably shorten it more than more generators do.

## The generator

At 8,000 changes/s the harness used 0.29 cores, so 100,000 take at most 3.6, or under 1 on each of four generators. [Its design](change-generator.md) is unchanged. Only the initial rules are now
released after the load, because their lists were 94% of the objects that each garbage collection marked.

## Several workloads on one load

A cluster of 1,700 cores should neither wait for the load nor repeat it for each fault.

| Option | Assessment |
|---|---|
| One long workload with all faults | One verdict and one check for everything, and a failure of the harness loses all. |
| Load idle tenants once, and the active ones for each run | Changes and flows are drawn from all tenants. |
| Save the plan's state | Gigabytes, and every field of the generator becomes a format. |
| **Generate the earlier plans again** | Chosen. Only the IDs and the effects of refusals are saved: 326 MB. The checker reads the earlier runs' writes. |

`--load-only` needs only the controllers, so the other machines can start later, and load compressed snapshots instead of 35,000,000 operations each. Hosts must exist before their ports, so `enroll` creates the simulators' credentials. Letting each
simulator call `IssueCertificate` was rejected: every such call asks all servers for their policy.

Measured at full size, with one controller and one generator on 5 shared cores, one run each:

| Stage | Result |
|---|---|
| Enrollment of 500,000 hosts | 33 s; 550 MB of credentials |
| Plan, also of a continued run | 14 s |
| Load | 231 s. The controller used 995 CPU seconds, 11.4 GB at its peak and 5.1 GB of disk; the generator about 210 CPU seconds. History: 564 MB. |
| Check of that history alone, with `GOMEMLIMIT=24GiB` | 55 s, 206 CPU seconds and 25 GiB resident |
| `region-large-tenants.yaml`: load | 28 s, which is the tenant's share of the controller |
| Its 65 s | Overloaded and invalid, without a violation: 11,000 of 16,700 changes/s were saved. It showed the cost of [many waits](waits-of-large-tenants.md). |
| Its check | 19 s and 7.6 GB, for 1,000,000 writes and 20,000 waits |

The last 10 s of `region.yaml` delete the burst in 90,000 single writes a second, which its tenant's quota of 40,000 refuses. At scale 1 it therefore runs with `--duration 65s`, and a continued run first deletes those ports in batches.
