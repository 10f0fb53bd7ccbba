# Waits past stalled servers

## The problem

[A wait](in-force-rule.md) needed every listed server. Two runs had 200,000 hosts, 45 frontends and 14 gateways on 174 shared machines. Times are ms.

| Run | Write, p50 | In force, p50 | In force, p99 (required: 200; goal: 60) |
|---|---:|---:|---|
| 1: `reference.yaml` | 14 | 60 | 1,754 |
| 2: `zone-loss-reference.yaml`, before the fault | 19 | 110 | 647 |
| 2, with a zone silent for 30 s | 21 | 800 | 469 of 4,839 reached the harness's timeout of 5 s |

In run 1, 90% of the frontends had a change after 4.5 (p50) and 21 (p99), the last frontend after 18 and 1,457, and the last gateway after 8 and 72. The machine of frontend-8 lost 47% of its CPU time.
That frontend was marked slow, and ended run 1 without a direct rule and run 2 without a session. Waits followed it all the same.

## What the two runs show

Only totals, logs and final counters were kept, so no single wait or packet can be traced. The last column has what was proposed then.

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
| Register with any gateway, and keep only a counter there | No registrars to choose, and no baseline after all: a gateway's restart changes the list, which forces a fresh clearance. But with all gateways down, no frontend could prove that it was not skipped. |
| Register each rule with fixed frontends of other zones, which publish it | The first design, at commit e5284a40 with its model. It needs releases, a table and its handover at each registrar, registrars in the list, and a new rule for superseding sessions. |
| **Publish rules in the frontend's own clearance, and register only a counter** | Chosen. A registrar keeps one number per frontend, and the controller sees one consistent instant of each frontend. |

## Registrars

[docs/server-list.md](../../docs/server-list.md#skipped-frontends) has the behavior, and `spec/registrars.pml` the protocol.

1. A session's record names the tenant and peer of each rule that its host may hold or may be sent. Each addition raises the frontend's **sequence**.
2. The frontend sends such a rule only after one of two registrars has that sequence, and the replica has reached that registrar's position in the tenant's shard.
3. A wait skips the frontend if both registrars have the version, and neither has a higher sequence than the frontend's last clearance. It takes each named rule as stale, and each later port change as unacknowledged.

A registration either precedes the registrar's clearance, and the wait sees that it lacks one, or follows it, and its answer is at or above the version. The price of the counter is a window of about a millisecond
per rule, in which a stall leaves the frontend unskippable. A frontend that has the version, but an exception for the tenant, is skipped in the same way without any registrar.

| Question | Options | Choice |
|---|---|---|
| Who chooses registrars | In the list, each change needs an entry and a barrier. | The frontend, which names them in its clearance. Dropping them is one more registration, and choosing new ones is free. |
| A registrar's restart | Mark it incomplete until each frontend has sent everything again. | Nothing. The restart changes the list, and a skipped frontend's clearance must be from after that. |
| A start from a skipped frontend | The starting server asks two peers. | The frontend refuses until it has dropped its registrars, so the start is unchanged. All drop them in an outage. |
| A changed port on a skipped frontend | The host saves a hinted port and acknowledges it to the standby. That also needs hinted removals, handoffs and changes, and a merge with the stalled session's later updates. | The host moves to its standby, without the probe's timeout. No new safety argument, and the same request resolves a rule with both ends there. |
| Offload latency | Overlap the registration with the first rule. The wait would then see only one end of a pair. | Not overlapped. On one machine the median rose by about 0.5 ms, of 50. Between machines each end took 3 ms from the report to the rule. On one machine, [an earlier confirmation](gate-regressions.md) saves more than the registrations cost. |

## Gateways: no rule can skip one

Suspension was [deleted later](no-gateway-suspension.md). Its code and model are at commit 03af52c4.

Let gateway G and the hosts of a flow be silent. The controller cannot tell a pause from a partition in which they forward together, which [autonomy](../../docs/guarantees.md) requires without a time limit and with one gateway.
So a wait must hear from G or from one of the hosts. But the hosts' answer need not be about the version, and can be given once per stall: they acknowledge a pool without G.

| Option | Assessment |
|---|---|
| Leases, or two gateways per verdict | They break that promise for every gateway. |
| A slow gateway records a stop, and returns as a new process | Modelled already, and no host acknowledges anything. But it drops packets, and a silent gateway cannot do it. |
| Remove it | The baseline untracks every dead host for good. |
| Faster ticks while a gateway is late | 2.5 times the hosts' work, and a paused host still blocks. Not built. |
| **Suspend it: a removal without a baseline** | Chosen. Hosts acknowledge it like a baseline, but those that have not are only awaited while G is really behind. `spec/suspension.pml` has the return in two entries. |

A silent zone's frontends cannot confirm the entry that suspends its gateways, and a wait needed every server's confirmation of the list. So the list distinguishes entries that change a process from those that do not.
Such a frontend has not saved the suspension either, and its next process could start from G. That process can serve only hosts that lack the suspension, and is unverified again when it learns of it.

The price is autonomy: no server starts from a suspended gateway, and a host that is cut off meanwhile does not know it. Hence the limits of a third of the pool, and of two or three remaining gateways.

## Results

Times are ms. `stalled-frontends.yaml --scale 0.05` on 32 cores that lost time to other guests, three alternating pairs, at commits c30d10cb and 2377b91b. All passed.

| | Every frontend | Registrars and moves |
|---|---|---|
| In force, p50 | 111, 119, 138 | 12.6, 10.3, 11.9 |
| In force, p99 | 1,220, 1,376, 1,352 | 554, 176, 182 |
| The same, largest tenant | 1,030, 1,405, 1,298 | 606, 54, 230 |
| Offload, p50 | 50.1, 50.8, 50.3 | 51.3, 50.4, 50.8 |
| Hosts asked to move; all moves | 0; 1,833 to 2,059 | 140, 50, 74; 1,925 to 2,183 |
| Cores of controllers; frontends | 1.70 to 1.80; 1.62 to 1.74 | 1.74 to 1.82; 1.54 to 1.58 |

Skipping and the moves were not measured apart. In a traced run, each wait of over 130 ms was blocked by a changed port on a host that did not move, probably because its standby was the other stalled frontend.

With suspension too (commit 491faa89):

| Workload | Before | After |
|---|---|---|
| `gray-machines.yaml --scale 0.05`, 32 cores, three alternating pairs: p99 | 695, 732, 711 | 720, 288, 574 |
| The same, p50 | 18.4, 14.5, 14.7 | 9.5, 9.7, 8.9 |
| `silent-zone.yaml --scale 0.15` with one whole zone paused, 4 shared cores, one pair: p50 and p99 from 4 s into the fault | 390, 481 | 7.2, 32 |
| The same with its random servers, where the two paused frontends could not be skipped | 401, 498 | 404, 488 |

`gray-machines.yaml` misses the goal of 400. Its gateway is suspended only after its second stall, and those two stalls are 5% of the run. Its offloads' median rose from 47 to 50, with other changes between the commits.
With registrars alone, `gray-only-frontend.yaml --scale 0.01` fell from 575 to 15 at p99, in one pair. `dead-hosts.yaml --scale 0.01` kept its median of 6, and its p99 of about 210 samples was 38 before, and 297, 49 and 10 after. The 297 was not traced.

The gate is undecided. Three of six runs of `reference.yaml --scale 0.1 --duration 12s` were invalid, because the machine lost CPU time. The valid ones had offload p99s of 61 and 75 before, and 64 after.

At 200,000 hosts, with registrars and without suspension (commit f0a781bd), two invalid runs had a median of 13% stolen CPU time. The last frontend had a change after 41 (p50) and 362 (p99), and the last gateway after 15 and 160.
Small tenants' waits took 68 and 442, of which the write took 19 and 291. 96 waits reached the timeout of 5 s. All the hosts that they named were on one simulator, whose boots stayed unacknowledged for up to 7.4 s.
With a silent zone 106 did. The last hosts left its frontends 4 to 6 s after the fault, which is the likely cause; no history was kept.

With suspension, on 96 larger machines (commit 325dc742), the reference run was valid and passed: waits took 42 and 302, and writes 14 and 90. With a silent zone the last hosts left after 15 s, and 1,526 waits timed out.
After the zone's return, waits had a p99 of 603, against 159 before the fault. The logs show that a slow gateway had returned to make room for the zone's five, and was suspended again 0.7 s after their return began.
Every host then had to acknowledge again, which is the likely cause. Another is that a returning gateway is awaited even if it still lags. Neither is confirmed.

## Checks

`TestRegistrarHistories` and `TestSuspensionHistories` drive the production code through scripted faults, and the former also through delayed Hellos, agent restarts and baselines. With `TestWaitHistories` they catch 27 mutants.
Spin finds a violation for each of 24 mutations. One condition has only a unit test: a registrar must have confirmed the suspension. The simulated feed never delivers a tenant's change before shard 0. Neither check has epochs.

## What failed

- **Dropping registrars after 1 s of staleness,** meant for outages. A starved frontend would have done that, and then held every wait up. Now a registrar must be stale too.
- **Replacing failed registrars only after their removal.** `silent-zone.yaml` pauses two random frontends. In one run a third had just those two, and withdrew 620 rules in 20 s. It now asks shard 0 for a
  reset, which voids its earlier clearances, and then reads all shards. That replaced the rule for removals.
- **A detour reset the packet's version,** and its peer decided again. That peer could be suspended and stale. The first design had named this, and it was lost in the second. A review found it; neither check has detours through a stale peer.
- A rule that waited for its registration outlived its tenant's work queue, and the next task of a small tenant dereferenced that. Seed 181 found it.

## What stands in the way of more

- **A host with an unacknowledged port blocks its tenant's later versions.** That is the meaning of `in_force`, and busy tenants follow the slowest machine for it.
- **A host that has not left a silent zone blocks its tenants,** since it may be forwarding with a silent gateway. The first seconds of a zone's loss depend on the slowest failover.
- **The median follows the slowest of the gateways that are merely noisy.** Immediate acknowledgements to every controller would save about one request of a few ms, at 14,000 messages/s each. Not built.
- A gateway's first two stalls, and every stall in a pool of three, still cost a tick. A process's start or stop needs every frontend's confirmation, so a restart during a zone's loss ends the skipping.
