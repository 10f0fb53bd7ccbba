# Losing a zone of frontends that are half full

## Problem

`zone-loss-reference.yaml` with 200,000 hosts, one run each:

| Frontends | First host left after, s | Median | Last | Worst 10 s p99 of boot, ms |
|---|---:|---:|---:|---:|
| 45, at f0a781bd | 0.45 | 0.6 | 6 | 452 |
| 21, at 325dc742 | 1.65 | 3.55 | 15.7 | 5,868 |

A regression between those commits was the first guess. The second run's metrics show three other causes.

1. **No host had a standby.** Frontends offered them only if twice the mean share of hosts fit `--max-sessions`, and 2 × 9,523 exceeds 19,000 by 46. The same setting turns off hints, early probes and
   hedges, so every host waited for its last resort, and then 68,000 handshakes began.
2. **Seven of the 14 survivors had been slow since the load**, and hosts choose those last. The other seven would have needed 19,300 sessions each, and there were 10,262 refusals. The balancer began to move that excess again after 5 s.
3. **Refused hosts dialed the paused zone.** Two refusals ended its avoidance, a refused `Hello` erased it, and slow frontends had the same rank as silent ones. Handshake timeouts of 3 and 6 s fit the longest time without
   a session, 10 s. That is inferred from the code: the hosts' attempts were not logged.

## Roofline

With h hosts per frontend, three zones and a limit of m, a survivor needs 1.5 h sessions, so h is at most 2m/3 = 12,666, or 11,500 with 10% of imbalance. A share of (m − h)/h of the hosts can have a standby: all up to 9,500,
and 65% at 11,500. Those move after the controllers' 300 ms and a probe of 150 ms. The others probe after 605 ms, and dial within h/16 ms from 755 ms on, so by 1.5 s. At 11,500 that is 2,000 handshakes per survivor in 0.7 s,
which needs three cores at an estimated 1 ms each.

## Changes

| Change | Alternative that was not built |
|---|---|
| Standbys are always offered. The listener already refused the excess, and closes one for a new connection. | A higher threshold only moves the discontinuity. |
| A refused standby is tried at the next frontend with the ordinary backoff, instead of after 5 to 10 minutes. | |
| Hosts are told of slow frontends only if the rest could hold all hosts after the loss of a third. | Listing only the slowest few would change the list with every report. |
| Refusals do not end the avoidance of a silent zone, and slow frontends precede failed ones. | |
| No balancing in the first 90 s of an outage | |

## Results

`full-frontends-zone-loss.yaml`: 3,600 hosts, nine frontends of which three are slow, on five shared cores. One run each, without the ten TCP connections that the workload has now. The changes were measured together; each has a unit test. No run had a violation.

| `--max-sessions` | Build | First host left after, s | Last | Longest without a session, ms | Worst 10 s p99 of boot and version, ms | First redirect after the fault, s |
|---|---|---:|---:|---:|---|---:|
| 790, as above | Before | 2.02 | 2.77 | 213 | 2,172 and 2,074 | 6.0 |
| | After | 0.42 | 1.38 | 126 | 320 and 474 | After the zone's return |
| 660, the limit | Before | 2.01 | 5.72 | 3,372 | 2,337 and 2,609 | 5.3 |
| | After | 0.45 | 2.24 | 450 | 602 and 775 | After the zone's return |

The last run was invalid, with 1.3% of its packets late, and lost 422 packets with the paused gateway. At 660, refusals rose from 378 to 3,905, probably because hosts retry their standbys.

## What remains

- The changes have not run at full size. The listener allows 500 connections beyond the limit, so this workload hardly closes a standby for a session. Such a host learns of that only when it probes, and then dials.
- [An earlier build](frontend-failover.md#standby-connections-after-all) overloaded 18 frontends of two vCPUs with early probes. Only a frontend's report of lag now prevents that.
- A zone that returns is refilled, so some of its hosts move a second time then. A host whose `Hello` is refused by a frontend that has just become full also needs a second attempt: 53 of 1,212 at the limit.
