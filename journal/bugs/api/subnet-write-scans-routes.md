# One write held its shard for half a second

Found by a model testing the limits. A tenant with 10,000 routes got another tenant's boots refused.

**Cause.** Each subnet operation compared its prefix with every route: 476 ms for 1,000 operations. Allocation tried every full subnet (179 ms with 1,000), and each lookup by ID scanned the table.

**Fix.** Overlaps are found by binary search. Each tenant has an index of prefixes by ID, and of free addresses by subnet. Results and messages are unchanged. The slowest other write found, 1,000 updates of the widest rules, takes about 60 ms.

**Test.** `TestWriteTimeOfALargeRoutingTable` compares CPU times.

**Cost.** A map entry for each route and subnet in each controller.
