# One limit on writes

This replaces the overload control of [admission-control.md](admission-control.md). The costs and the tenants' accounts stay.

## Problem

A review of c72763b reproduced these in component tests:

- Every tenant was always admitted ten writes a second, so 3,000 tenants at 30 s of replica lag had none refused. A new tenant's first call was never refused.
- Lag became the usual latency: at a constant 3 s, refusals fell from 88% to 0 within 50 s. The lag was the median's, so 22 of 45 frontends could lag by 20 s unseen.
- Immediate failures lowered the mean latency, and hid an overload.
- Between 50% and 70% CPU the target fell to 5 ms above the usual latency. A prototype's rig refused 22% to 38% of 38,000 writes/s at 61% to 64% CPU, and none without shedding.
- An apply backlog of 600 ms was answered as a lost quorum, and the client then made 129 attempts per write.

## Design

A write passes two stages: its controller, and the slowest frontends or gateways outside the worst zone. A stage has no limit until its lag exceeds
an absolute target, 250 ms or 500 ms. It then admits twice its measured throughput, less its backlog divided by the target. The replicas' backlog is the
cost that was saved during their lag. CPU utilization is no input.

One token bucket enforces the limit, and a tenant may take tokens only while more remain than it used in the last second. The bucket's level thus settles at
the max-min share, which deleted the histogram of demands. Each controller scales its own rate by the same lag; nothing equalizes the shares between controllers.

| Option | Result |
|---|---|
| A prototype that shed only above 90% CPU, or 100 ms above the usual latency | No refusal in that rig, but it kept the learned baseline and the guaranteed shares |
| CoDel on the proposer's queue (prototype) | Refused almost nothing on one core, because the backlog waits in the clients' streams |
| Lift the limit when the lag is below half of the target | In the simulation of `overload_test.go`, sparse large writes gave a latency of 1.8 s: a lag shows a new backlog late. For 1 s after a limit, the backlog alone now restores it. |
| Timestamps in write streams, to see the clients' backlog | Not built: one client could then lower the limit of all. The client instead refuses what it has not sent within 500 ms. |

In that simulation a tenfold step still overshoots, to 5.4 s of replica lag, because nothing is refused until the lag has reached its target.

## Results

`reference.yaml --scale 0.05 --change-rate 50000 --duration 30s` on 32 quiet cores, alternately. a98ecf1 also has group ticks and settlements, so this is not the gain of the limit
alone. All runs were invalid, because the generator was late.

| Build | Saved per second | Refused | Controllers' peak MB |
|---|---|---|---|
| c72763b | 27,995, 26,143, 25,654 | 486,725, 533,108, 549,390 | 4,028, 4,854, 4,519 |
| a98ecf1 | 50,024, 49,994, 49,998 | 586, 0, 0 | 3,076, 3,052, 2,998 |

Latency was not restored: the median boot took 270 to 424 ms, its p99 2.3 s or more, and the median wait over 4 s. Two runs lost two packets each; [overload-violations.md](../measurements/overload-violations.md) has a likely cause, which is not confirmed for them. Three further runs of
2e767b6, with a profiler, refused 321 to 13,745 writes and one lost a packet. Pending waits took 16% of a controller's CPU time to look up all their hosts, and now look up one; that was not measured alone.

Three runs of bb1818e, on a host with more contention, saved only 28,482, 27,242 and 30,402 writes/s, with a median wait of 1.1 to 1.8 s and no violation. The likely cause, not isolated: a frontend whose loop
has been busy for 100 ms now stops acknowledging, which the limit takes for a throughput of zero. Acknowledging the positions that the loop has really sent would show its true throughput.

The other runs had five cores of a busy machine. The harness pauses a starved role for most of every 100 ms, and is itself late at times, so they compare builds and are no benchmark.
Here four tenants offer 10,000 writes/s for 20 s beside 200 small ones, and one-core controllers run 22% of the time. Two runs each:

| The controller's target | Saved per second | Small tenants' boot p50, p99 ms | Their refusals | Elections |
|---|---|---|---|---|
| c72763b | 2,990, 4,209 | 934, infinite; 375, 1,101 | 25, 0 | 14, 4 |
| None | 4,241, 5,464 | 918, infinite; 631, 2,017 | 10, 3 | 44, 4 |
| 500 ms | 5,485, 4,663 | 810, infinite; 826, infinite | 9, 9 | 0, 20 |
| 250 ms (kept) | 4,505, 4,414 | 652, 1,655; 506, 1,535 | 2, 0 | 1, 1 |

So the limit costs about 8% of the throughput. Just at capacity (40% of the time, one run each) it saved 9,448 writes/s against 9,961 without it and 8,711 with c72763b, whose small
tenants booted faster: a median of 180 ms against 230.

The workloads below have 1,000 hosts and 4,000 changes/s with waits, and starve a role for 60 s. One run each, of fba9f6a unless stated; only the last was valid. Capacity was not measured apart, so they do not show
that 80% of it is saved.

| Workload | Saved per second meanwhile | Elections, host moves, links | Boot and version p99 10 s later, ms | The role's largest MB |
|---|---|---|---|---:|
| `overload-sustained` (2e767b6) | 750 to 3,100 | 67, 0, 31 | 271, 829 | 339 |
| `starved-controllers` | 60 to 1,200 | 178, 0, 130 | 235, 731 | 276 |
| `starved-frontends` | 1,500 to 2,400 | 0, 79, 0 | 263, 495 | 147 |
| `starved-gateways` | 1,700 to 3,100 | 1, 31, 0 | 333, 683 | 85 |
| `overload-new-tenants`: 200,000 ports beside 200 changes/s | all | 1, 8, 0 | 21, 154 | 194 |

With c72763b the last workload moved 1,536 hosts. A repeat of the first with fba9f6a met a stall of 10 s of the whole machine.

- Starved controllers still held elections; a repeat of `overload-sustained` with 0ff55f1 had none, and opened 24 links. At this size a quarter of their need is less than an idle controller uses, so refusing writes cannot help.
- A paused process looks idle, so it reduces its processor count and starves further. The median version of `overload-new-tenants` took 0.3 s before that feature and other changes, and 16 s after.
- In three of these runs `WaitForVersion` seemed to answer `in_force` before a few hosts had reported, 97 to 408 times. The cause was [an offset between the harness's clocks](../measurements/overload-violations.md), which is fixed.

## Calls without a tenant

These skipped admission. Each token now has a share for each procedure. With `heavy-exports.yaml`, one run each, c72763b had 34 elections, grew a controller to 867 MB and
missed every promise. Now there was no election, 89 MB, and a boot p99 of 85 ms, against 21 ms without the exports. The goal of 1.5 times is missed.

## The client

Every retry draws on one budget per tenant. Beyond it a refusal is returned, and an outage is retried after a quarter of the call's age. In a simulated outage of 10 s, 1,000 calls now make
under 30 attempts each instead of 129. `timeoutScaler` stays: without it no handshake that takes over 500 ms completes, which `timeout_scaler_test.go` requires.

## Memory of all tenants

A tenant with 1,900 wide rules adds about 53 MB to every replica. Gateways now report an estimate of their replica, which was within 22% of the live heap for ports, narrow rules and wide rules.
Controllers refuse wide rules from 75% of a limit, so that a few tenants cannot stop all boots, and every creation at the limit. The estimate is up to 3 s old.

A limit per shard would be deterministic, but a thirtieth of the total is too little for the largest tenant. The gateways' live heap needs no model, but is known only after a collection.

## A large deletion

Nothing was changed. In one invalid run of `heavy-deletion.yaml`, others' boot p99 was 32 ms while the tenant was idle, 41 ms during its deletion and 157 ms while its 100,000 ports were created.
The simulators shared the five cores, and their part was again not separated.
