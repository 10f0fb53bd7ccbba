# Waits on settled positions

## Problem

A wait that was late sent up to 30,000 host IDs to every frontend in every round, which made further waits late. At 50,000 changes/s the reference share of waits halved the throughput.

## Design

Frontends publish, and nobody asks. A frontend records for each host the feed positions at which the host had saved its ports and reported all its tenants' stable versions.
It sends controllers one claim that covers 99% of its hosts, and lists the others. A controller answers a wait from its own replica: it finds the position of the version, and compares that with the claim of
each of the tenant's hosts. A host that left the tenant since then is included.

| Option | Result |
|---|---|
| The minimum over a frontend's hosts | One slow host would delay every wait. |
| A position per host | 200,000 positions of 31 shards, 20 times a second |
| **One shared claim, and exceptions** | Traffic follows the number of late hosts, and not that of waits. |

The first version looked up all hosts of a pending wait whenever a claim arrived, which took 16% of a controller's CPU at 50,000 changes/s. A wait now watches one host that it lacks.

## Cost

A large tenant's wait needs the tick after the version became stable, its receipt and the next publication. Its median in the full fleet is about 300 ms, twice the tick interval, while its p99 fell from
562 to 794 ms to about 450. Small tenants' waits use the acknowledgements of their own updates.
