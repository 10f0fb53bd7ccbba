# Waits in a silent zone

## The problem

While a listed gateway is silent, a wait [needs every host's report](no-gateway-suspension.md). At 200,000 hosts such waits took 816 ms at the median, about twice what one tick explains, and about 100 did not succeed.

## Where the time goes

Each wait of a history was compared with the last report of its version by one of its tenant's hosts. The runs had 3,000 or 4,200 hosts on 5 cores of a shared EPYC machine, with the standby delay of a frontend
with six times as many hosts. One tenant had 12,000 ports. Times are ms, before the changes below.

| Phase | Up to 128 hosts: p50 / max | Up to 1,500 | 12,000 ports | What the wait follows |
|---|---|---|---|---|
| Before the fault | 9 / 31 | 8 / 32 | 9 / 56 | The rule |
| Its first second | 645 / 836 | 778 / 907 | 739 / 907 | The last host's move, at 1,160 |
| From 4 to 8 s | 16 / 32 | 435 / 681 | 474 / 841 | The last tick at 386, and then the claim |
| From 8 to 12 s | 19 / 59 | 446 / 783 | 550 / 1,080 | The same |
| The first 4 s after the return | 19 / 160 | 19 / 157 | 16 / 172 | The rule, once the gateways have caught up |

| Fixed time on that path | ms |
|---|---|
| The stable position passes a silent gateway | 100, once |
| A frontend is called silent; the host's probe; the spread of the moves | 300; 150; up to 1,500, once |
| The next tick of the last group | 380; 760 for a late host |
| The relay's wait for a missing receipt; the frontend's reading of receipts; its next publication | Up to 20; 20; 50 |
| The link's next request | Up to 50, but other waits' clearances usually carry the claims earlier |
| A shared watch's batch | 400 before; now 1 µs per port |
| The entry that settles departures | One commit, if a port has left a host |

## Changes

Each row was measured by itself. The first two are one pair of runs each.

| Change | Run | Before | After |
|---|---|---|---|
| [A failover does not end a wait](../bugs/waits/wait-gives-up-during-a-failover.md) | A silent zone; one simulator stalls for up to 3 s | 30 of 1,245 waits failed | 0 |
| [Batches follow the tenant's size](../bugs/waits/batch-delays-waits-of-large-tenants.md) | A silent zone; one gateway stalls for up to 2 s. The large tenant's p50, from 4 to 8 s and from 8 to 12 s | 515, 644 | 444, 489 |
| [An update settles what a tick could not](../bugs/waits/tick-before-an-update-costs-an-interval.md) | A paused gateway, 1,500 hosts and 3,000 changes/s; three alternating pairs. p90 above 128 hosts | 612, 663, 651 | 469, 466, 459 |

A late host also gets no separate tick for a small tenant's version any more, unless a wait names it. At 200,000 hosts, those ticks and their receipts were about 6% of the packets of the slowest machine.
`TestLateHostGetsASmallTenantsVersionAtOnceOnlyForAWait` shows that they are omitted; the gain on such a machine was not measured. Those versions take as long as a large tenant's there.

## Results

Two runs of `zone-loss-reference.yaml` at 200,000 hosts passed, and no wait failed. The first had only the first two changes. The second also had other work, and the machines' noise differed, so the gain is not this page's alone.

| While the zone is silent | p50 | p99 | Max |
|---|---:|---:|---:|
| First run | 958 | 1,784 | 2,480 |
| Second run | 645 | 1,674 | 2,398 |

The last reports are those of late hosts, which get every second tick. That stays, because those ticks would load the machines that are closest to saturation.

One run each on 5 shared cores, with all changes. The first two had their data on a tmpfs, because the shared disk stalled for seconds.

| Workload | In force, p99 | In its worst 10 s | Goal |
|---|---:|---:|---:|
| `silent-zone.yaml --scale 0.1` | 771 | 1,325 | 600 |
| `gray-only-gateway.yaml --scale 0.015` | 449 | 451 | |
| `gray-machines.yaml --scale 0.015` | 483 | 543 | 400 |

`silent-zone.yaml` pauses two random frontends, so a host can lose its standby too. Such a host gets no hint, and probably makes the last moves, at 1.3 s.

## What failed or was not built

| Option | Result |
|---|---|
| After a frontend's stall, let the feed's backlog precede the overdue ticks, for an eighth of the stall | With one frontend stopped for half of the time, the mean wait was 540, 542 and 491 without, and 494, 551 and 506 with it. Short periods between two stalls lose what long ones gain. Removed. |
| Send each publication of claims at once | Not built. At 140 waits a second, a request leaves every 7 ms anyway. |
| Extra ticks for awaited versions | Not built. 90 waits a second on 500 hosts each would add a tenth to the ticks' packets, while a zone's loss loads the links most. |

## What stands in the way of more

- A wait in the fault's first second follows the last host's move. The moves are spread on purpose, so the worst 10 s cannot have a p99 of 600 in a large fleet.
- One tick is the least for a tenant on over 128 hosts, so a p99 of 400 is out of reach while a gateway stalls for longer than that in over 1% of the time.
- A machine that stalls adds its longest run of stalls. With one simulator or frontend stopped for half of the time, in stalls of up to 1 s, the slowest wait took 2.3 s. With stalls of up to 3 s it took 4.9 s.
