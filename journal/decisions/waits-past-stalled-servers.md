# Waits past stalled servers: designed, not built

## The problem

[A wait](in-force-rule.md) needs every listed server. Two runs had 200,000 hosts, 45 frontends and 14 gateways on 174 shared machines. Times are ms.

| Run | Write, p50 | In force, p50 | In force, p99 (required: 200; goal: 60) |
|---|---:|---:|---|
| 1: `reference.yaml` | 14 | 60 | 1,754 |
| 2: `zone-loss-reference.yaml`, before the fault | 19 | 110 | 647 |
| 2, with a zone silent for 30 s | 21 | 800 | 469 of 4,839 reached the harness's timeout of 5 s |

In run 1, 90% of the frontends had a change after 4.5 (p50) and 21 (p99), the last frontend after 18 and 1,457, and the last gateway after 8 and 72. The machine of frontend-8 lost 47% of its CPU time.
That frontend was marked slow, and ended run 1 without a direct rule and run 2 without a session. Waits followed it all the same.

## What the two runs show

Only totals, logs and final counters were kept, so no single wait or packet can be traced. None of the fixes is built.

| Symptom | Measured | Inferred or guessed | Fix |
|---|---|---|---|
| Medians of 60 and 110 | In run 1 the controllers' histogram puts the call's median at about 42. Small tenants have 56 in all, and the largest 78. Waits take 1% of a controller's profile, and 7% with the publications. Plain UDP between the machines has a round trip of 2.8 at p50, but 43 at p99; in all of run 2, 84. | Inferred: the median of the slowest of 59 independent round trips is the p98.8 of one. That predicts about 14 + 43 and 19 + 84. So the median is the machines' tail, and neither CPU time nor the hosts. | Registrars, below |
| 29 elections | All fell within 0.8 s, in the run's first seconds, and none followed. Feeds from controller-5 (26% stolen) were late just before. Its 9 shards went to controller-2, which passed on 9. Controller-4 then also took 11 from controller-3. | Inferred: 9 were real timeouts, since controller-2 was in its 30 s hold as slow, and so no target of a transfer. The other 20 were transfers. The bulk load had spread the leaders, and they had not gathered yet. | `scheduleCampaign` ranks a slow member last; it checks only departing and impaired ones. Count transfers apart. Start measuring once the leaders have gathered. |
| 2,166 moves at frontend-4 | The figure counts **arrivals**. Since its start it had opened 5,944 sessions, redirected 2,191 and lost 1,815, and it ended with 1,938. Its machine was ordinary in the measured time (UDP p99 37). | Inferred: it was marked slow during the bulk load and emptied, and the balancer refilled it at 200 hosts/s after the hold. No log confirms that. | Log when a frontend becomes slow and recovers. Report moves by origin and reason. |
| 6,378 device drops | None at a simulator: 5,018 at two gateways and 1,360 at three frontends. No tenant packet or UDP probe was lost. The writers of those gateways waited only 90 and 0.7 ms, those of frontend-21 not at all, and none reached the bound of 1 s. | The writers seldom saw a full queue. Frontends, a guess: the kernel's TCP acknowledgements after a stall, which [backpressure](device-backpressure.md) cannot limit. **Gateways: unexplained.** They may have dropped packets that hosts had already sent again elsewhere. | A queue longer than a frontend's connection count. Log the measured length whenever the drop counter rises. |
| Run 2: 18,226 device drops | 14,412 were at frontend-8, which ended with no session but 11,068 standby connections; the mean is 4,339. | Inferred: `orderFrontends` ignores slowness, so an evacuated host takes its former frontend as its standby. | Mark slow frontends in the hosts' list, and order them last. |
| 59,436 `overload` drops | All were at the five paused gateways. Only 9,699 packets were lost to the fault. | From the code: `dropExpiredDatagrams` counts what waited over 1 s as overload. No gateway was overloaded. The difference is probably probes, and packets that were sent again. | A drop reason of its own, `expired` |
| Hosts current after 8.7 s; 469 timeouts | Simulator 86 had a UDP round trip of 42 at p50 (3 in run 1), 29,030 late packets, 1.9 s of device waits, and 1,169 moves for silence against about 660 on others. 79 times its hosts found no gateway, 4 to 8 s into the fault. Both infinite probes started there. The last host reconnected after 9.6 s. | Inferred: that one machine was overloaded by the failover, and a host with long round trips [delays its move](slow-frontends.md). With gateways silent, a wait needs every host's claim, so most larger tenants waited for it. The 4.6 s beyond the timeout are 15% of the fault; 10% of its waits timed out. | Registrars and suspension make only the first seconds depend on such a host. Fewer hosts per simulator. Report the slowest hosts by machine. |
| One lost packet, 2.7 s into the fault | Its destination was on simulator 86. Neither end's machine counted a drop, and the running gateways counted only verdicts. | **Not established.** It probably expired in a paused gateway. Either its sparse source still used that one, or a running gateway took a detour around the slow host through a peer that it had confirmed before the pause. | Record the identity of expired packets in benchmark runs. For the second cause, let a detour's confirmation expire, and send both ways until it is renewed. |

## Frontends: options

A stalled frontend can resume after the answer, and install a stale rule at both ends. So every set of servers that can install a rule must intersect every set that can end a wait.

| Option | Assessment |
|---|---|
| Retire a frontend that has no sessions | It alone follows the hosts that died there. Emptying takes 45 s, so short stalls and the median remain. |
| Never both ends on one frontend | Two ports of one host have one frontend, racks share theirs, and hosts carry their rules through a move. |
| Register each rule with the host's standby | A host can choose any two frontends unnoticed, so only one zone may be missing. Up to 2.4% of the hosts had no standby. It also changes the agents. |
| Register in the tenant's log | The simplest, and a wait needs no frontend. But offload would need a quorum. |
| Register with a gateway | Waits need those anyway. But a gateway's crash would make a baseline, and a silent zone has gateways too. |
| **Register with a fixed frontend of another zone** | Chosen. Agents do not change. |

## The rule

The server list gives each frontend two **registrars**: frontends in two other zones. A **registration** is a listed rule that is published in advance: (frontend process, host, session, tenant, peer host).

1. Before a frontend sends a session a rule, either registrar must have its registration. The answer has the registrar's position, the **barrier**. The frontend reaches it, and only then resolves the rule.
2. It releases a registration once the host has acknowledged the withdrawal, or the session is superseded. A closed or forgotten session keeps its registrations.
3. A session whose `Hello` has rules supersedes no other until those are registered again, and the host holds only rules that are exact at the barrier and at the frontend's position at the `Hello`.
4. A registrar publishes its registrations with its clearance. After its restart it represents a frontend only once that has sent all of them again.
5. **A wait needs each frontend, or else both of its registrars.** It treats every registration of a missing frontend as a listed, stale rule. The test for stale pairs is unchanged.
6. A missing frontend's last clearance still shows who is tracked, and which ports were acknowledged. Each host with a later change of the tenant's ports needs a claim, or a session on a frontend that is clear.
   A removal is awaited for 0.5 s, as today.

A registration either precedes the registrar's clearance, and the wait sees it, or follows it, and its barrier is at or above the version. So `in_force` keeps its meaning.

Any frontends may be missing, as long as none is missing together with one of its registrars. That includes a whole zone. Registrars never resolve a rule, so a missing frontend still blocks two kinds of tenant, until the hosts
move, which they do after 0.3 to 0.5 s:

- One with a rule whose two ends are both missing. With random placement that is 0.6 of the 1,300 offloaded flows for one frontend, and a ninth of them for a zone.
- One with a changed port there. The largest tenant changes about 12 a second on each frontend, so it still follows most stalls, though not an emptied frontend. To remove that, the host must save a hinted port and
  acknowledge it to the standby, at one more datagram per change. That step is not modelled: a [provisional port](standby-hints.md) is safe today because it is never saved.

## Gateways: no rule can skip one

Let gateway G and the hosts of a flow be silent. The controller cannot tell a pause from a partition in which they forward together, which [autonomy](../../docs/guarantees.md) requires without a time limit and with one gateway.
So a wait must hear from G or from one of the hosts. Leases, or two gateways per verdict, would break that promise.

But the hosts' answer need not be about the version. It can be given once per stall, instead of once per wait:

1. Shard 0 **suspends** a gateway that is slow or silent. Hosts omit it from their pools, save that, and acknowledge.
2. A wait that finds G suspended, in a read that follows the commit, passes a host without G if the host has acknowledged the suspension. Other hosts need a claim, or G.
3. G returns in two entries. From the first, waits need it again. It then reads all shards linearizably, and the second entry returns it to the pools.

Unlike a removal this makes no baseline: a dead host blocks its tenants only while G is really behind. Until the acknowledgements arrive, about a tick, waits use claims as today. A gateway must raise a packet's version
before it passes it to a peer. An uplink cannot be suspended, since the outside has no pool. A host that is cut off during a suspension knows fewer gateways, so suspend at most one zone's.

## The price in autonomy

- **A start without a quorum needs two peers.** [Today's](server-list.md) needs one, because every server has all that a wait relied on. A skipped one does not. The new start needs a frontend and one of its registrars, or
  gateways of two zones. Suspended gateways must therefore all be in one zone. This weakens a documented promise.
- A frontend that reaches neither registrar offloads no new flow. One without registrars, in a small cluster, works and is awaited as today.

## Changes and cost

| Package | Change |
|---|---|
| `model` (`servers.go`) | Registrars and suspensions, behind a feature version. A new registrar counts once it is complete. |
| `replication/link` | Register, release and the barrier, between frontends; registrations in `Clearance`; two peers for a start. A skipped server cannot confirm the list, so its confirmation must not be needed. |
| `frontend/core` | A registration state before `rules.go` resolves; rule 3 in `sessionorder.go`; the registrar's table; its handover; suspensions in `gatewaypool.go` and `baseline.go` |
| `controller/clearance` | `CheckFrontends` accepts registrars; an index of registrations by tenant; an index of the hosts that have not acknowledged a suspension |
| `controller/machine`, `controller/waits` | The hosts of recent port changes, beside `RecentVersions`. If that history is too short, or a subnet has changed, the wait needs every frontend. |

| Per | Cost, computed |
|---|---|
| Offload | At each end, one round trip between zones, sent to both registrars, and later a release. The ends are sequential, so about 6 ms are added to 62. Run 1 installed 160 rules a second: under 1,000 messages a second, and 3,200 records in the clearances to five controllers. |
| Change | No message, and about 24 bytes at each controller per changed port, for a few seconds. A re-resolved rule keeps its registration. |
| Wait | One lookup per missing frontend, and one per port change that it lacks |
| Suspension | Three log entries, and two saved pool updates per host. That suits stalls that repeat for minutes, and a silent zone. |

The gain is a guess. With independent delays, the frontends' part of the median falls from the p98.5 of a round trip to its p91, and that of the p99 from p99.98 to p99. The slowest gateway then decides: about 35 at the median,
and 150 to 250 at p99. The goal of 60 is out of reach on these machines, where the write alone has a p99 of 48. Build registrars first, since frontends made the tail of run 1. A silent zone needs both parts.

## The model

[waits-past-stalled-servers.pml](waits-past-stalled-servers.pml) has three frontends, two hosts and two versions. Spin searched all states of each configuration, and found no false `in_force`.

| Configuration | States |
|---|---:|
| Hosts on two frontends, or on one; one move | 9.0 and 8.5 million |
| Hosts on two frontends; a registrar's restart | 379,000 |
| Both ends on one host; two moves and a registrar's restart | 13.2 million |
| Both ends on one host; two moves and a changed port | 6.4 million |
| A suspended gateway, with two hosts or one | 30,000 and 1,100 |

Each of its 18 mutations gives a violation. Two witnesses show that a wait can end while a frontend or the gateway is stale, without any claim. A search with three moves did not finish in 100 s.

My first rule 3 had only the registrar's barrier, and the model refuted it (`MUTATION_BARRIER_OF_REGISTRAR_ONLY`). A host carries a stale rule to a frontend that has already published, a stale registrar accepts it, and the
former frontend releases its registration. The wait then sees the rule nowhere.

Not modelled: the two parts together, agent restarts and delayed Hellos, baselines, epochs, changes of registrars, passes between gateways, and the races of a start from two peers.
`spec/in_force.pml` and `spec/servers.pml` must cover those before this is built.
