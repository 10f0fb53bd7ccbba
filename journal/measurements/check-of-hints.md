# Independent check of hints, slow frontends and the in-force rule

A model that did not write the code made this check, of the commits from 8bc1cd62 to 996e7a44. Everything ran on 4 cores of a heavily loaded machine, so it judges answers and recovery, and not latency.
It found no wrong answer of the product, two gaps in the simulation's oracles, and one gap in the manual.

## Seeded simulation

| Test | Seeds | Failures |
|---|---|---|
| `TestRandomHistories` | 1 to 6,000 | 524 |
| The same, with the corrected oracle | 90,001 to 92,000 | None |
| `TestChurnHistories`, `TestServerHistories` | 70,001 to 73,000 | None |
| `TestWaitHistories` | 70,001 to 73,000 | None |
| `TestOutsideHistories` | 70,001 to about 71,450 | 70,221, 71,032, 71,294, 71,414, 71,450 |
| The same, after fbcd1fc8 | 71,401 to 72,900 | 71,450 |

**Seed 524: the oracle was wrong.** No route changed, and no hint took part. A forwarding port opened an echo connection from an outside address, whose route led to another port. The opener then lost
`ip_forwarding`, and a late reply still reached the next hop, against the server's egress rules. Gateways do that on purpose, in the released version too: the next hop
[succeeds](../bugs/packets/connections-through-two-routers.md) a router that is deleted or no longer forwards, if the rules allow the opening from it. Only the deletion had a test, and neither case was in the oracle or the manual.
The oracle now permits such a reply, and also requires it. `TestNextHopSucceedsAnOpenerThatNoLongerForwards` and `TestRepliesOutliveTheForwardingOfTheRouterOfTheirOpening` fail without the rule.

**Seed 71,450: the oracle was wrong.** It required a delivery to a next hop whose host had not yet had its first slice, and so no packet keys. It now waits for that host's first report.
In seeds 1 to 60 it requires the same 654 deliveries as before.

The other four outside seeds pass with fbcd1fc8. The one that I traced was the UDP flow of a port that had lost its public address.

## Tests that took a wait for a host's report

| Test | Verdict |
|---|---|
| `TestHostViewNeverComesFromAnAbandonedSession` | The test was wrong, and 9d5eee1b made it wait for the port's host. It passes 20 of 20 runs. |
| `TestWaitForVersionNamesPendingHosts` | The same, in ab71fee3: a paused host without a changed port blocks no wait. It passes 25 of 25. |
| `TestAPI/Trace` | It read the source host's version after a wait for the tenant. I found that by reading, and it now names the ports. |

The output of the first two failures was not kept, so their cause is inferred. To find more, I built the tests with no immediate versions for small tenants, and with claims that start after 200 ms instead of 10, so that
a wait usually answers before the hosts report. All 103 tests of `test/e2e`, and those of `internal/controller` and `internal/cli`, passed once. A search of the manual found no sentence left with the assumption.

## Changed tests

| Test | Change | Verdict |
|---|---|---|
| `TestSlicesBeyondRateLimitDoNotStopVersions`, `TestQueryOfAnIdleHostChecksItsUnderlay` | 200 ms became 430, and 2 s became 2.46 | **Looser by design,** by the longer tick interval. They also followed that interval without a bound, and have fixed limits again. |
| `TestRestoreStartsNewEpoch`, `TestWaitForVersionNamesPendingHosts` | A wait for a port replaced that for the tenant | **Weaker.** Both waits are made now. |
| `TestLargeTenantIsDeletedInSteps` | It counted half the entries, rounded down | **Weaker:** one leaked entry passed. Restored. |
| `TestReplicasAgree` | One count for both name indexes | Slightly weaker, since the indexes are one table now. Left as it is. |
| `compactLogs` | Random prefixes | As strict: the snapshot stays large under compression. |
| The tests of a cut-off host in `firewall_test.go`, `isolation_test.go` and `move_test.go` | `in_force` instead of a pending host | As the rule says. The packets are judged as before. |
| `runOnEachPath` | Waits until hosts are tracked | Its tests no longer cover a fault of a host that was never tracked. |

The other changes follow renamed code, add cases or exempt fields that another test covers.

## Running processes

Each run had a fresh seed, and lasted 36 s. No process crashed, and every reachable host reported the last versions.

| Workload | Seed | Writes | Packets | Host moves | Violations |
|---|---:|---:|---:|---:|---:|
| `hints-stale-standby.yaml` | 497628059 | 5,923 | 211,636 | 184 | 0 |
| `hints-frontend-failures.yaml` | 882457703 | 5,834 | 195,339 | 342 | 0 |
| 24 hosts at 250 changes/s, with stale, starved and half-partitioned frontends, both gateways stalling, and controller faults | 220818392 | 9,813 | 400,906 | 52 | 0 |
| 200 hosts, and five failures of three frontends, 5 to 6 s apart | 406618817 | 3,940 | 220,190 | 626 | 0 |

In the last one, the slowest boot took 345 ms and the slowest wait 1.4 s. Simulators export no count of hinted ports, so these runs do not show how many hints were stale.

`TestHintedPortThatHasLeftGetsNoPacketAndIsRemoved` forces that case, for a move and for a reused address. Its first form passed with the removal of provisional ports disabled, because the blocked
connection later delivered the port after all. It now kills that frontend, and fails with that mutation.

## Not checked

- Hints with real guests, with agents or frontends of 563cfc69, and across a restore.
- Contained panics and device backpressure, beyond running the tests of `test/e2e`.
- The evacuation of a slow frontend with many hosts, and every latency.
- A VM that sends first while its frontend is silent and its standby has restarted. The host checks an idle standby connection only once a minute, and counts on its hints until then.
