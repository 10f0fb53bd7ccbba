# Frontend failover

The [last section](#standby-connections-after-all) reverses the decision for calls.

## Problem

With one zone's servers silent, the worst 10 s of the full fleet had a boot p99 of 2.8 s. Hosts waited 1.75 s for their frontend, then all dialed at once, and a
third of them chose another silent frontend.

Some revocations in such runs were counted as infinite. Two were traced at `4feb2a7`. Their last deliveries were 3 and 4 packets that were sent within 84 ms of
the revocation's due time, and arrived through a gateway 12 s later, when the paused gateways resumed. The checker found no violation. The harness had ended a
revocation at the last delivery instead of at the first denied packet.

## Options

**Calls.** The controllers mark a frontend as unresponsive after 300 ms. Each other frontend calls the hosts that prefer it and have no session with it, those
with a new port or an awaited version first, with at most 128 calls pending. Hosts whose frontend is not listed ignore the call, so frontends need not publish
which hosts they hold. A listed frontend keeps a host by answering its probe.

**Standby connections** (commit `bf53d7b`). Each host also keeps a greeted connection to its best frontend in another zone, so a failover needs no handshake.
It still needs a signal, so it was built on top of the calls.

Resumable sessions were not built.

`fathom-bench run workloads/frontend-failover.yaml --scale 0.03`: 6,000 hosts and 6 frontends, with all processes on 8 cores. Two alternating runs each.
None had a violation. All four are invalid, because 1.6 to 3.1% of the packets were sent late, and a window has only about 300 boots.

| | Calls | Calls and standby |
|---|---|---|
| Zone silent: worst 10 s p99 of boot, ms | 571, 564 | 400, 362 |
| The same of revocation | 359, 548 | 314, 296 |
| The same of version | 884, 776 | 423, 541 |
| Memory of all frontends, MB | 686, 693 | 788, 800 |
| Cores of all frontends | 1.42, 1.35 | 1.57, 1.57 |
| Open files of frontends per host | 1 | 2 |
| Hosts seen disconnected after a 200 ms stall of one frontend | No | No |
| The same after a 200 ms stall of the zone, or with one frontend at half speed | No | Yes |
| Sessions opened; about 10,000 are needed to start, fail over and return | 9,825, 9,845 | 13,662, 15,564 |

The cause of the extra sessions with standby connections was not found.

## Decision

Calls alone. Standby connections save about 200 ms of a boot during the loss of a zone, but always cost 17 kB per host, and halve the hosts that fit into a
process's 20,000 files. Eighteen frontends could then not hold 200,000 hosts.

## What calls alone did not cover

| Case | Before | Change | After |
|---|---|---|---|
| The controllers hear a frontend, but its path to the hosts has a delay, has 5% loss, or is cut | Worst p99 of boot 539, 676, 559 ms | Each frontend reports its share of late acknowledgements, and an outlier is treated as failed | 426, 46, 89 ms |
| A zone receives nothing, but can send | Detected after about 900 ms, once the TCP windows were full | No heartbeats on a link that delivers none | With the same seed, the worst boot p99 of that fault fell from 1,135 to 501 ms |
| A zone's gateways fail with its frontends | Four packets of sparse flows were lost after more than 1.5 s, which the checker reports as violations. Their hosts were among the last to be called. | The failed gateways are announced to all those hosts at once, ahead of the calls | No violation with that seed, but also none with the previous change alone |

The first row is one run each of `faulty-frontend.yaml --scale 0.02`. In the second run the frontend had not got all its hosts back before some faults, which flatters it.

The outlier rule was first too eager: while 200,000 hosts connected, it emptied seven of 18 frontends. It now ignores a frontend for 20 s after its start and while it
accepts many sessions.

## Overload

Loading 2,000,000 ports into 18 frontends of two cores, with 11,100 hosts each, left them 52 s behind, and they did not recover in three idle minutes. Fast failover
fed that: members replaced their links 2,561 times, and every host of a stale or late frontend made handshakes with others. These changes were made together:

| Change | Why |
|---|---|
| A member that stalls twice in 5 s multiplies its link timeouts by 40. A source that sends a backlog is not late. | A new link repeats data and works no better. |
| No calls while most frontends are unhealthy, if the caller is congested or a peer lags | The rest could not take the hosts. Without that condition, two failed frontends of three cost packets. |
| A frontend that is behind although it gets fresh offers does not send its hosts searching, unless all its peers serve. At 2 s it closes new connections before TLS. | At an estimated 1 ms per handshake, one round of searches costs each frontend 11 s. |
| Hosts allow a stale or late frontend 10 s of silence, and until then leave only for a fresh one. | Late heartbeats started the same searches. |

Four frontends on one core, with 16,000 hosts and 800,000 ports, one run each: the load settled in 38 s instead of 61, and the boot p99 afterwards was 243 ms instead of
2,687. The newer build also paces versions and heartbeats by load. The older build recovered too, so this did not reproduce the permanent collapse.

## Other results

One run each, and all invalid for late packets. The simulator no longer paces its hosts' dials.

| Run | Result |
|---|---|
| `faulty-zone.yaml --scale 0.02` at `7f14ceb`, 8 cores | No violation. Worst p99 of boot, revocation and version: 462, 359 and 528 ms, except for a delay of 200 ms, with 935, 496 and 1,192. Two earlier builds reached a boot p99 of 1,135 and 1,212 ms in partitions. |
| 6,000 hosts on 8 cores, all frontends restarted | Every host connected after 2.3 s |
| The same, all frontends cut off or paused for 8 s | 2.5 and 1.1 s after the end of the fault |
| 20,000 hosts on 25 machines at `7f14ceb`, one zone paused for 200 ms | No call and no new session on the other frontends |
| The same, paused for 15 s | Hosts connected after 2.6 s. Worst p99: boot 1,200 ms, version 1,486 ms, revocation infinite, because 28 probes never had a packet delivered. The two remaining gateways had two cores each and dropped 328,000 packets as overload. The checker counted 35,718 lost packets as violations; they were not traced one by one. |

`faulty-frontend.yaml --scale 0.02` at `39a4aad` was valid and had no violation. Its worst p99 of boot, revocation and version were 375, 91 and 411 ms.

## The full fleet

With 200,000 hosts and 45 frontends, near `a8dab83`, calls did not yet help: the loss of a zone gave a worst p99 of 2,627 ms for boots and 3,018 ms for versions, and the last
host was connected after 9.0 s. The median round trip of tenants was 1.8 s for as long as the zone was silent, so the remaining gateways were congested. They answered about 2.2 million
liveness requests each, against 1.7 million tenant packets, and each frontend announced about 130 suspicions of gateways, which make all its hosts probe. Suspicions now back off,
and stop while most gateways time out.

In the calm part, frontends on slow machines were emptied and refilled repeatedly, which also left them many hosts to call in vain. An outlier must now last for 2 s, or for 350 ms
above 60%, and a frontend is refilled only when it is 25% below the mean. The effect of these two changes at full size was not measured when they were made.

At `424e1c8`, `faulty-frontend.yaml` and `faulty-zone.yaml` ran at a load average near 160, with 31% and 73% of their packets late. Both had infinite boots, and the second
had 6,654 lost packets counted as violations, which were not traced. Directly afterwards, `frontend-failover.yaml --scale 0.02` had no violation, and a worst boot p99 of 585 and
711 ms, against 781 ms at `7f14ceb`. Those runs were invalid too.

## Standby connections after all

With calls, the loss of a zone at full size gave a worst p99 of 1,345, 472 and 2,153 ms for boots, revocations and versions, because 67,000 handshakes began at the failure.
[Ticks](group-ticks.md) give every host a signal every 150 ms, so a host can notice the silence itself and switch to a connection that is already open. Calls, successors and the
outlier rule were deleted. Calls were not run at full size together with ticks (commit 64845cf has both), so [the result](../measurements/fleet-with-ticks.md) does not separate the two changes.

- A frontend offers standby connections only if twice its share of hosts fits its session limit. With 20,000 files, the full fleet needs 22 frontends. Without one, a host leaves a silent frontend after about 2.3 s. [That threshold was removed later](full-frontends.md).
- At first every host probed a silent frontend early. On 18 frontends of two vCPUs, those probes and the searches that followed kept the frontends late: 758,634 moves without any load. Only a host with a standby now probes early, and rarely.
- Without the outlier rule, hosts stay on a frontend whose path is merely slow. `faulty-frontend.yaml --scale 0.02` had a worst boot p99 of 732 ms under a delay of 200 ms, against 555 at c72763b; its other faults gave at most 299.
