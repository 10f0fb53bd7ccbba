# Slow frontends and slow hosts

## Problem

At 200,000 hosts, five of 45 frontends lost 35 to 57% of their CPU time, and [hosts moved 28,417 times](../measurements/where-the-time-goes.md). All hosts left a frontend in each stall of 525 ms, and the
balancer sent them back 3 s later. `gray-machines.yaml --scale 0.1` repeats that with about 8,000 moves. When all frontends were starved, they exchanged their hosts.

## Options

| Option | Result |
|---|---|
| Refill no frontend for 60 s after the controllers have missed it | A prototype cut the moves to a third at scale 0.02. But all hosts still left at once, and the refill after a crash waited too. |
| Hosts wait out a stall, and get their ports as [hints](standby-hints.md) | No simultaneous moves, and no slow boot. Versions, offloads and revocations between two of its hosts still wait for the frontend, indefinitely if it stays slow. |
| Empty a slow frontend at once | 5,000 moves, and as many handshakes, for what may be a few seconds of noise |
| **Wait out stalls, and empty a slow frontend at 100 hosts/s** | Hosts with direct rules leave in the first seconds. A frontend of 4,500 hosts is empty after 45 s. |

The frontend measures its own stalls, from the lateness of its 50 ms timer. The controllers see only silences of 300 ms, and a process that runs for half of every 100 ms has none.
The price is that a frontend whose network alone is slow is never marked. Hints cover its boots.

## Results

`gray-machines.yaml --scale 0.1` at be5d91d2 on 32 noisy cores, three runs, which passed:

| Figure | Release 4 | Now |
|---|---|---|
| Boot p99, ms | 163 to 201 | 80, 92, 82 |
| Revocation p99, ms | 63 to 124 | 75, 82, 67 |
| Host moves | 7,763 to 8,108 | 1,959, 1,411, 1,862 |

Writes alone had a p99 of 70 to 73 ms there, from the slow leader, which is why revocations miss their target of 60. With only the frontend's pauses, at scale 0.015, boots had 31 and revocations 16.
Most of the moves are the evacuation itself. In the noisiest run a second frontend was marked slow, and with two of four the evacuation stops.

## Wrong guesses

- **An absolute threshold.** The median frontend of that fleet lost 9% of its time, so most might have been slow and none emptied. The threshold is now also three times the peers' median.
- **Comparing at once.** With both frontends starved, each knew its own stalls before it had its peer's report, and one sent 68 hosts away. Waiting 1.5 s did not suffice, because its feed was 3 s behind.
  The comparison is now repeated for as long as the state lasts.
- **Hints at any load.** They are work for other frontends' hosts, and a starved frontend now sends none.

`small-fleet-starved-frontends.yaml` on 4 shared cores, sessions opened during the run, by seed:

| Build | Sessions | Moves for silence or staleness |
|---|---|---|
| Before | 44, 177 | 44, 105 |
| A starved frontend reports lag in its handshake | 0, 62 | 0, 1 |
| The comparison waits 1.5 s | 0, 122, 0 | 0, 4, 0 |
| It is repeated | 27, 0, 2, 15 | 0, 0, 2, 4 |

The 27 were the ordinary balancing after the start. With 1% of a core, frontends still miss every latency promise.

## Slow hosts

With hints, a run at 200,000 hosts had 5,565 moves for silence. 4,414 were on one simulator that lost 61% of its CPU time: its probes timed out, the standby happened to answer first, and each move added a
resynchronization and handshakes. Its hosts fell 8 s behind.

A host now waits for four times its round trip to the faster of its gateways, up to 1 s, and makes no early handshake while that is long. If the standby takes long to answer, the frontend gets twice that time again.
Counting a host's recent moves instead would have delayed a real second failure beyond the promises.

`starved-hosts.yaml --scale 0.015` on 4 shared cores, one run each: 414 moves before, and 38 after. The two rules were not measured apart.

## Slow networks, and when to move hosts at all

A frontend with 47% of its time stolen had the feed after 1,457 ms at p99. I suspected TCP, or a backlog behind its sessions. Its machine's plain UDP round trip had a p99 of 1,110 ms, so the network itself had stalled, for much longer than
the process. Time with a feed over 200 ms late therefore counts as a stall now. A frontend whose path to the hosts alone is slow is still not marked: receipts would show that, but a few slow racks would look the same.

The next run at 200,000 hosts emptied ten frontends without a fault, in 40,319 moves. Some had been marked during the initial load, and the others stalled for 4 to 9% of the time, after they had received the hosts of the first.
The moves were under 1% of a simulator's packets. But a host that has just moved lacks a standby, and such hosts were the last to leave a silent zone and lost its two packets. Hints cover boots and
[registrars](waits-past-stalled-servers.md) cover waits, so a slow frontend now passes on only its hosts with direct rules. It passes on all while it stalls for 15% of the time and six times the median, at a rate that grows with the square.

`gray-machines.yaml --scale 0.1` on 32 quiet cores, three runs, together with registrars and against figures of another day:

| p99, ms | Before | Now |
|---|---|---|
| Boot | 66 | 80, 60, 91 |
| Revocation | 57 to 59 | 58, 61, 50 |
| In force | 736 to 752 | 287, 328, 321 |
| Host moves | 2,034 to 2,339 | 755, 761, 606 |

The five slowest boots of each run were all in its first 1.6 s, many on the paused frontend's hosts. Those probably had no standby yet: hosts that were slow during the start postponed that dial by up to 10 s, which I then removed.
The slowest revocations are writes before the [slow leader's handover](leader-placement.md). Most remaining moves are for silence, such as those of hosts that a wait needs.

The repeated comparison also had a bug. It compared an old figure with the present median, so a frontend that had long recovered became slow again whenever a peer paused and left the median. A failed comparison now ends the state.

## Revocations behind a stalled frontend

I expected them to make the fleet's p99 of 77 ms. They did not: offloaded revocations had the same p99 as all, and a lower one in the next run (126 against 181). Either end's update stops a direct flow, so only a flow with both ends
on stalled frontends waits.

| Option | Assessment |
|---|---|
| A host stops using its rules while its frontend is suspected | Safe, but a zone's failure would put over half of the heavy flows on the remaining gateways. |
| The standby hints every change of a tenant that has a rule on the host | The host cannot tell whether it matters, so the largest tenant's flows would never be direct. |
| The host registers its flow with the standby, which judges it at each change and hints a denial | No needless fallback. It adds a message per offload and a second copy of the invalidation. Not built. |
| **A blocked wait moves the host to its standby** | Built for waits. With only the frontend's pauses, 299 offloaded revocations had a p99 of 20 ms and a maximum of 28. |

Every sampled revocation waits. One that nobody waits for, with both ends stalled, still takes until a host moves, about 0.5 s.

## Starved and lossy frontends

The frontends of `small-fleet.yaml` use 10% of a core each. With 3% the boot p99 is 307 ms, with 2% it is 851, and with the known issue's 1% it is 2,054. Batching thus already saves four fifths of the work.

With 30% loss, the slowest version took 2.0, 2.6 and 2.1 s. Repeating an unanswered bundle after 120 ms gave 3.4, 2.2 and 4.1, and dropping the linear TCP timeouts 1.9, 1.5 and 4.7. Neither was kept. The slowest hosts wait for an
update or a `Hello` that TCP is repeating, and no tick can pass that. Updates would have to travel as datagrams.

A shortest retransmission timeout of 60 ms instead of 200 (`TCP_RTO_MIN_US`, Linux 6.15) halves that tail. It was not kept, because it adds packets where a machine is saturated, which is the fleet's bottleneck.

| | 200 ms | 60 ms |
|---|---|---|
| 30% loss, two seeds: slowest version, ms | 2,982, 1,900 | 1,310, 1,395 |
| The same: version p99 | 841, 677 | 248, 363 |
| `simulator-flush.yaml`, one seed: retransmissions | 12,113 | 16,870 |
| `saturated-simulator-zone-loss.yaml`, three seeds: retransmissions | 23,170, 23,511, 23,533 | 27,694, 28,570, 34,093 |
