# Hints from the standby frontend, and rarer ticks

## Problem

Hosts used three times the servers' CPU time. [Ticks](group-ticks.md) came every 150 ms because they were also the only sign of a failed frontend, and a boot on a silent one had to wait for the
failover: two missed ticks and a probe, 525 ms. The same rule made all 5,000 hosts of a frontend leave it for a pause of 600 ms.

## Options

| Option | Why not, or why |
|---|---|
| Rarer ticks alone | At 380 ms, a failover takes 1.1 s, and boots miss their promise. |
| The standby hints only the position of a change, and the host moves if its frontend lacks that | A boot still takes 300 ms. Shorter timeouts would move hosts for ordinary jitter: plain UDP had a p99 of 70 to 170 ms at full size. Kept only to detect failures. |
| The host asks its standby when it holds a packet for an unknown port | A VM that sends first has no such packet. Kept as evidence for a probe, because it also works when the standby is silent too. |
| Hints on the standby's TLS connection | Each host would need a second reading goroutine, and a lost segment costs 200 ms. |
| Two full sessions | Doubles the frontends' work, and needs a merge of two streams of direct rules and versions. |
| **The standby sends the port itself in a datagram** | A boot takes the faster of two frontends, and nobody moves for it. |

## Why a provisional port is safe

It has no direct rule, so a gateway decides each of its packets. A packet names its binding only from the version that bound it, which is above everything that the host has reported of that tenant. So the
port needs no version, and the host neither saves it, lists it in `Hello` nor reports anything for it. Waits and claims see the host as if the hint had been lost.

The danger is a port that the session never lists, because it was deleted again. The hint has the Raft index at which the standby read the port. The host refuses it once its session has reached that
index, and drops the port with the first update that does. A frontend always sends such an update: for a creation and deletion that it coalesces, and after a snapshot. A restarted or fenced host accepts no hint.

My first design started a new tenant at the standby's version. The host would then have reported that version with the older direct rules of its own frontend.

The seeded simulation gives hosts a random standby, and applies hints late. 600 seeds of `TestChurnHistories` added 14,865 provisional ports without a violation. Without the refusal, or without the drop, seed 1 fails.
No mutation of the checks for fenced and restarted hosts was caught in 5,000 seeds, so those have unit tests.

## Failure detection

| Evidence | The host moves after |
|---|---|
| A hint, or a held packet, for a change that the session lacks | 150 ms, and a probe of 150 |
| The standby says that the controllers have not heard the frontend for 300 ms | A probe, if the host has a direct rule or a quarter of the frontends are silent |
| Only that hint, or missing ticks | 900 ms after the tick was due. Only versions wait, and a pause of 800 ms moves no idle host. |
| Missing ticks, without a standby | One missed tick, 225 ms and a probe |

Agents of release 4 know no hints, so they are in groups of their own at 150 ms. A stale frontend ticks that fast too: its hosts wait for two ticks before they leave, which would have taken 1.7 s in all.

## The interval

`reference.yaml --scale 0.1 --duration 15s --seed 7` on 32 cores, one run each. So short a run includes the handshakes of all standby connections, and has five times the probes' traffic.

| Interval, ms | Processors and workers of a simulator | Simulators' cores | Version p99, all and small tenants | Boot p99 |
|---:|---|---:|---|---:|
| 150 | 6, 3 | 11.9 | 165, 29 | 18.5 |
| 380 | 6, 3 (a noisy run) | 8.9 | 389, 25 | 20.1 |
| 380 | 4, 2 | 8.2 | 388, 20 | 16.0 |
| 380 | 6, 1 | 7.9 | 389, 21 | 17.6 |
| 380 | 2, 1 | 7.3 | 388, 24 | 17.9 |
| 300 | 3, 1 | 7.9 | 309, 21 | 15.7 |
| 380 | 3, 1 | 8.0 | 388, 20 | 16.8 |
| 480 | 3, 1 | 7.0 | 485, 19 | 14.9 |

A tick costs a simulator about 40 µs, so ticks took 5.3 cores at 150 ms, and take 2.1 at 380. From there to 480 they would save 0.4. 380 ms is the longest interval with a version p99 below 400.

## Results

Commit be5d91d2 on 32 cores, one run each, all valid and passed. The machine was noisy: writes had a p99 of 18 to 20 ms, against 9 in the quiet runs above. The earlier figures are from other days.

| Run | Simulators' cores | Frontends' cores | Version p99, all and small tenants | Boot p99, and its worst 10 s |
|---|---:|---:|---|---|
| `reference.yaml --scale 0.1`; before, 9.0 to 9.9 and 1.6 cores | 6.16 | 1.34 | 392, 31 | 24, 33 |
| The same for 30 s, with a profile | 7.39 | 1.75 | 394, 37 | 30, 31 |
| Two of six frontends, two controllers and a gateway silent; before, 262 to 337 in the worst 10 s | | | 396, 114 | 41, 85 |

The target of 6 cores is missed. About 4 of the 6.16 are not ticks, but the workload's packets and the simulators' wake-ups, so no interval reaches the goal of 4.

With agents of release 4 on new frontends, and the reverse, `gray-control.yaml --scale 0.005` moved no host, and a pause of one frontend for 6 s passed. In `faulty-frontend.yaml --scale 0.005` the slowest boot took 100 ms.
Its slowest version took 1.9 s, which is the timeout of a host that has had no tick yet or may not probe early.

## What else a simulator spends

In a profile at 380 ms, 40% was system calls and 19% the Go scheduler. By cause, sending the workload's packets took 22%, receiving all datagrams 33%, and saves with their receipts 19%. No function of the agent reached 2%.

- A host's watchdog expired after every second tick, each time in a new goroutine. Ticks now postpone it. This was not measured alone.
- On a large machine, a simulator's processor count now [follows its load](scheduler-wake-ups.md), from 2. That is the harness's own overhead, and saves a real host nothing.
- Omitting ticks without a new version would save at most 15%: 85% of the ticks caused a save.
- Half of a tick's cost is the kernel's, for two datagrams. Only dropping the receipt, and with it the host's report, would remove much more.

## Lossy frontends

`small-fleet-lossy-frontends.yaml`, on 4 shared cores, by seed:

| Build | Boot p99, ms | Slowest boot |
|---|---|---|
| Before | 737, 922 | 1,148, 1,698 |
| Hints from the standby | 235, 303 | 533, 1,441 |
| Also `TCP_THIN_LINEAR_TIMEOUTS` on all connections | 217, 271, 484 | 1,549, 657, 1,443 |
| Also hints from the host's own frontend | 122, 92, 86, 121 | 130, 158, 133, 157 |

The boots that remained slow were on hosts that had just moved, and so had no standby. The socket option did not help boots. Versions have a p99 of 0.7 to 1.0 s, and single ones still take 4 s, as do offloads, which need the connection.
Their worst case was 2.2 s before. A likely reason is that one missed tick now causes an update, and later ticks wait for that.
