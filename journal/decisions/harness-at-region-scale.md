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
