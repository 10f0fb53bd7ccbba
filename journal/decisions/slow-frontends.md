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
