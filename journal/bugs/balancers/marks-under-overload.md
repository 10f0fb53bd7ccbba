# Gateways marked healthy hosts, or none

**Found by** reviews of the health queries.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A gateway whose receive queue overflowed took a healthy host for dead, and moved its UDP flows. | It counted the answers that it had dropped itself. | A query does not count if a queue has not been empty for 40 ms since. Queries then slow down to one per second. | `TestOverloadedGatewayMarksAHostAsSilentOnlyAfterItsOverload` |
| A round trip of 0.3 s tripled the queries, and one of 0.8 s made the host silent once per query. | The repetitions ignored the round trip. | The first repetition waits for the last round trip, which the answer's token shows. | `TestSlowLinkCausesNeitherMoreQueriesNorAMark` |
| One tenant with 131,072 backends in use left the others without marks. | The limit was first come, first served. | A smaller tenant still gets its watch, and the largest lose one. | `TestLargestTenantYieldsAWatchToAnother` |

The kernel's count of dropped datagrams would have been the wrong sign of an overflow: it includes those of the flood filter, so one tenant's flood would hide the dead hosts of all.
Limiting a tenant to half of the free room, as the queues do, would have halved what a lone tenant can use, and 17 tenants could still have taken all.

**Cost.** A dead host is found later by the length of an overflow plus up to 1 s, and by its round trip in whole rounds of 0.2 s. A sudden rise of the round trip to 0.8 s still marks the host until its first answer.
