# Checking an `in_force` that needs no host's report

## Problem

The checker required that `in_force` followed every host's report, which the [new rule](in-force-rule.md) gives up. Packets alone would have been a weak replacement. No sampled revocation waited, and a wait took 200 ms,
in which any build enforces anything. The benchmark also left out every wait whose pending hosts had a fault, so 42% of the waits could fail in a run that passed. No workload fenced a host.

## What is checked

| Promise | Evidence | Rejected |
|---|---|---|
| Packets obey the version | Each sampled revocation waits, and the driver has one more packet sent at the answer. | The probe's own next packet comes up to 5 ms later, which is longer than a healthy host needs. |
| Bound ports run | The simulator records each attachment. | Reports come a tick after the acknowledgement. They still count, so the simulators of the previous release work. |
| Removed ports are gone | The recorded removal, with the start of the host's session | See below. |
| A wait succeeds within 2 s | Each late one needs a cause in the fault schedule. | The answer's pending hosts are the product's opinion, and include every host that lacks a report. |
| A confirmed fence holds | The first answer that shows the confirmation, polled every 20 ms, against removals and packets | |

The checker does not know the direct rules, so any flow between two faulted hosts counts as a stale pair. That errs toward a cause. With the check of late waits on and the rule not yet active, `in-force-stale-pairs` failed with 121 unjustified
waits of 806. With the rule it had none.

### A wrong guess about removals

The first check excused a late removal if the wait had taken 500 ms, the time after which a session is listed. At 200,000 hosts it reported 25 violations, all on one simulator that lost 61% of its CPU time without an injected
fault. An earlier update had timed out, so those sessions were already listed when the removals came. The product was right.

Dropping the check, or excusing every removal that took long, would also pass a build that ignores removals. The evidence is now a port change, of any tenant, that the same simulator applied 250 ms or more after its write, in the second before.
Six undeclared pauses of 700 ms of one simulator gave 68 violations with the first check, and none with this one. One host whose TCP segments are lost, on an otherwise quick simulator, can still cause a false violation.

## Builds with one condition removed

Each build has one change through `go build -overlay`, and ran once, unscaled, on 3 cores. The unchanged build passed every workload of the table.

| Condition | Removed by | Workload | Violations |
|---|---|---|---|
| The gateways are clear | `CoversGateways` is ignored | `in-force-paused-servers` | **0** |
| | | `in-force-stale-gateway` | 241 |
| The frontends are clear | `Clearance.Covers` is ignored | `in-force-paused-servers` | 22 |
| They have no exception | `Covers` ignores exceptions | `in-force-control` | **0** |
| | | `in-force-slow-hosts` | 2,863 |
| A changed port is an exception | No `addPortChange` | `in-force-control` | **0** |
| | | `in-force-slow-hosts` | 201 |
| So is a withdrawn rule | No `addRuleChange` in `rules.go` | `in-force-control` | **0** |
| | | `in-force-slow-hosts` | 1,660 |
| The host is tracked | Untracked hosts are ignored | `in-force-untracked-hosts` | 3,764 |
| It has acknowledged the baseline | `synchronizedIndex` is ignored | `in-force-untracked-hosts` | **0** |
| | | `in-force-stale-gateway`, which removes the gateway | 286 |
| No stale pair | `HasStalePair` is ignored | `in-force-stale-pairs` | 2,072 |
| A host can pair with itself | Such pairs are skipped | `in-force-stale-pairs`, once it bound ports to dead hosts | 3 |
| A restarted server passes a barrier | `Member.Update` verifies at once | `in-force-stale-restart` | 1,035 |
| A fence needs its host's confirmation | Every fence counts as `--stopped` | `fences` | 127 |
| A fenced host removes its ports | It does not tell its VMs | `fences` | 54; **0** before the checker required a removal of each port |

The zeros are why there are so many workloads. On healthy hosts an update is applied before the answer reaches the caller, so only a delay between frontends and hosts exposes a missing exception. A stale gateway shows only between two
hosts without a session, because any other host refuses its verdict: with a tenth of the hosts cut off, that is 1% of the flows.

No workload catches these three:

| Condition | Why not |
|---|---|
| A closing session lists its rules | The waits stayed blocked, also 18 s after the cut. Probably the frontend had already listed those rules when it withdrew them. It needs a fault that resets a connection and then cuts the host off. |
| A publication comes from the listed process | The old process's last publication is too old for a new version, except in a race of milliseconds. |
| A fenced host counts as untracked | No packet differs unless the host is compromised, which the simulator cannot be. |

## The verdict

| Before | Now | Effect |
|---|---|---|
| Any pause of a gateway excused 1.5 s of loss. | One of up to 1 s excuses none, and a longer one nothing after its end. | `gateway-flush.sh` on the previous release passed; it now fails with 7,237 violations. |
| `slow_cpu` excused all loss. | It excuses 1.5 s, unless all gateways have it, which is an overload. | |
| A pause of a host excused 1.5 s around it. | At most its own length on each side | |
| `round_trip_ms` had only answered requests. | A lost one is infinite. | The verdict still ignores excused ones: a killed gateway of three loses over 1% of a window, which the promise of delivery allows. |
| A delayed simulator's hosts were left out. | Up to 500 ms they are measured, and the verdict subtracts 6 times the delay. | `slow-simulator` shows a boot p99 of 1,751 and a version p99 of 622 at scale 0.01. Without those hosts, another run had shown a version p99 of 177. |
