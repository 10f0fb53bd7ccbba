# Generating 150,000 changes a second

## Problem

The goal for 15 controllers is three times the highest rate that one generator had made, and a late generator makes a run invalid.

## Design

| Question | Options | Choice |
|---|---|---|
| Dividing the load | Every Nth change; or whole tenants | Tenants. A change depends only on earlier changes of its tenant, so generators share no state. |
| Starting together | A fixed start time; a server in the first generator; or a tenant of the cluster under test | The tenant. A fixed time wastes the margin for loading, and a server needs an address and credentials. |
| Clocks | Measure each other; or each measures the first simulator | The simulator, which already serves its time. The errors of both measurements add. |

Only the chosen options were built.

## Measurements

| What | Result |
|---|---|
| Planning `high-change-rate.yaml`, 9.5 million changes | 13 s and at most 2.5 GB; it overlaps the start of the cluster |
| Planning `reference.yaml` at scale 2.5 | 10 s, 2.3 GB |
| Checking a synthetic history of 9.7 million writes (368 MB), without reports or packets | 66 s on 8 cores, 23.5 GB under a limit of 24 GiB; it needs no cluster |

The first design gave every due change a goroutine, which then waited for the earlier changes of its address. Four generators on 8-core machines offered
160,000 changes/s to one controller at scale 0.05, which saved about 25,000. One generator held 190,000 goroutines, and they were 0.4 to 1.9 s late at p99. A blocked
change is now an entry in its prerequisite's list. One generator on three cores then offered 40,000 changes/s for 60 s at scale 0.005, used 1.1 cores, and was 1.2 ms
late at p99. That cluster kept up, so the two runs are not a comparison.

Three generators of two cores each then offered 160,000 changes/s to a cluster on two cores, which saved about 21,000. They were still 84 to 152 ms late at p99,
with 6,000 goroutines and 0.6 cores in use in the first. Garbage collection was the wrong guess: a second run with `GOGC` off, 100 and 400 gave 21, 17
and 21 ms. Other programs shared those cores in both runs.

With few ports, the changes of one address form a chain, and the write latency limits the busiest tenants' rates. Reduce the hosts rather than the ports for a smaller
measurement of throughput.
