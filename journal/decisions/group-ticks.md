# Group ticks

This replaces the schedules of [version-interval.md](version-interval.md) and the datagrams of [session-transport.md](session-transport.md).

## Problem

99% of a frontend's messages were version numbers, sent to one host at a time. The full fleet had 640,000 such exchanges a second on 37 cores. Every
frontend had stretched its interval to between 440 and 680 ms, so the version p99 was 600 ms. The cost is per packet and per wake-up, so no per-host schedule helps.

A prototype sent one tick to each group of 64 hosts. With the whole feed and 11,100 stub hosts, one frontend went from 1.18 cores, 62,500 packets/s and 614 ms to
0.3 cores, 9,200 packets/s and 180 ms. Its hosts had no direct rules, and it never ran under the checker.

## Design

A frontend groups its hosts by rack. Every 150 ms it sends each group's parts, in self-contained datagrams, to one member. That relay passes each part on and returns the
receipts together. A part and its receipt are authenticated with a key of that host's session, so a relay can drop or delay them and nothing else. A part names
the last update of the connection; a host applies it only after that update, so no tick overtakes a change of ports or rules.

Small tenants' versions still go out at once on the connections. They share one queue, so that in an overload they count as one tenant.

| Choice | Alternative | Why |
|---|---|---|
| One part per member | One list of versions for the group | A member learns only its own tenants, and a lost datagram affects only its members. |
| AES-GCM tags | HMAC-SHA256 | `BenchmarkTick`, ns per host at three sizes: 483, 438, 479 against 574, 661, 870 |
| The relay changes only after a failure | Rotation | A dead member would delay its whole group on each of its turns. |
| A host with three missed receipts gets its versions on its connection | Retransmission | That path exists anyway, for hosts of c72763b. |
| No receipt before the save | A second kind of receipt | The next tick is as good a sign of life. |
| One event loop | One per core | Ticks left too little work to divide. |

Deleted: the governor of the interval, the congestion factor, the lateness outliers, shedding, awaited rounds and sequenced datagrams.

## Checks

The seeded simulation has nine new mutations of ticks and claims, which it catches. A tick that overtakes the removal of a direct rule was not caught in 5,000 seeds, and
has a unit test instead. The simulation later found a real bug: a late tick that named a tenant which the host had lost got a receipt, and the frontend then claimed a version
that the host had never reported.

## Overload

Three frontends of two vCPUs, with 20,000 hosts and 5,000 changes/s, on real machines. The network's tunnel takes about one of those vCPUs. One run each:

| Build | Host moves | Result |
|---|---:|---|
| Ticks alone, two runs | 37,749; 26,301 | Version p99 near 50 s |
| Handshakes paced by the replica's lag | 24,651 | 14 s |
| A busy loop counts as lag; one queue for small tenants; ticks limited by time | 5,363 | No violation; 3,581 changes/s saved |

The last row's busy loop stopped acknowledging the feed. Controllers took that for a throughput of zero, and saved under 31,000 of 50,000 changes/s on one machine. It now
acknowledges behind its queued work.

Huge pages for the frontend's heap were tried, and removed because no gain was measured. A higher GC percentage (60) and a slower rebalancing (200 hosts/s) were kept without a measurement of their own.

[The fleet's runs](../measurements/fleet-with-ticks.md) have the results at full size.
