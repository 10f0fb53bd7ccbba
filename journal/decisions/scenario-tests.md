# Scenario tests

## Problem

Each package passed its own tests, but none ran packets through all roles during faults and operator
procedures. `test/e2e` does: one cluster of real processes per test, with simulated VMs.

## Design

| Question | Choice | Rejected |
|---|---|---|
| What does an assertion read? | The simulators' recording: each packet's receiver and path. The checker then judges the same recording. | `Ping` counts, which cannot tell a dropped request from a dropped reply. |
| How is a path selected? | By rate, with the threshold at 100 kB/s. Six tenants share a cluster: gateway and direct, each between two hosts, on one host and over IPv6. | One cluster per path and offload policy: six times the clusters. |
| How does a process lose packets? | nftables in a private network namespace, which can match direction, length and the bytes of a connection. These tests skip without it. | A TCP proxy, which peers bypass because they learn each other's addresses. |
| How does a disk fill? | `prlimit` sets `RLIMIT_FSIZE` to 0 on the running process. | A small tmpfs, which needs a mount. |

## Bugs found

All are fixed.

| Test | Symptom | Cause | Fix |
|---|---|---|---|
| `TestGatewayForwardsOnItsOldStateUntilASnapshotCompletes` | After the only gateway was cut off, two frontends followed each other, and no version came into force 45 s after its return. | A source was ranked by the greater of its staleness and its stable lag. A relayed stable lag stops growing, so the cycle always looked better than a controller. | The stable lag counts for at most 1 s. |
| `TestEmptyControllersFormNoSecondCluster` | Three controllers with empty data directories acknowledged writes under the old cluster's ID. | Nothing distinguished them from a first start. | A marker beside the bootstrap file. |
| `TestKeyRotationWaitsForAGatewayWithoutItsFeed` | A rotation completed although the only gateway lacked the new key. | Restarted controllers knew no gateway, so none blocked. | No connected gateway blocks too. |
| `TestFlowsLeaveAGatewayThatDropsOnlyLongDatagrams`, and its twin for a direct path | A flow lost 2,000 of 2,000 packets beside a healthy gateway; on a direct path, 445 of 2,000. | Short probes passed and revived the next hop. | Probes are padded to the unanswered packet's length. |
| `TestFlowFollowsRouteChanges` | After a change of next hop, 8 of 9 heavy flows were still on the gateways after 45 s. | The rule for the old next hop's replies still resolved inbound, and hid the outbound packets from the meter. | The frontend withdraws it. Replies from a port other than the next hop stay on the gateways. |
| About 1 in 5 tests | A new cluster dropped its first 1 to 3 packets with `no_gateway`, after a version was in force. | A frontend was ready before it knew a gateway. | Readiness waits for one, for up to 5 s. |
| `TestRateNearTheThresholdDoesNotFlap` on a busy machine | A direct path within one host fell back to the gateways. | The agent's own stall counted as the next hop's silence. | A timeout needs a repeated request; see `TestPausedAgentKeepsItsDirectPaths`. |
| `TestDiagnosticCommandsShowLiveStateWithoutAQuorum` | `fathom flow list --tenant` showed an echoed flow once or twice. This was first taken for an error in the test. | Each end that had crossed the threshold listed it. | The controller keeps the heavier end. |
| `TestEveryControllerIsReplacedUnderLoad` on a busy machine | A rolling restart of two gateways lost 44 packets. | A gateway skipped its drain if its membership had no other gateway. The first one can be ready before the second has learned of it. | A gateway always drains. |
| `TestConcurrentStartsLaunchOneProcess` in `internal/harness/devcluster` | A running controller was reported as exited. | Concurrent starts recorded the ID of a process that had failed to bind. | A lock on the cluster directory. |

## Wrong guesses

Four failures were errors in the tests:

- A port's packets to itself are never offloaded, so only the first hop of a routing loop can be direct.
- Data in socket buffers arrives after a partition. A test of an interrupted transfer must make its change where it cannot have been sent.
- A cut-off source that also sends revoked traffic is rejected continually, which keeps its permitted traffic on the gateways. Nothing is lost.
- A restore removes the VMs of a discarded tenant, so their flows stop instead of being dropped.

The first appearance of the frontends' cycle, a lag of 63 s, was blamed on the machine's load.

One test passed for the wrong reason: its padding did not make the gateway load a snapshot. It now counts the snapshots.

## Cost

Each poll reads the whole recording. With the race detector and 11 clusters at once, on a shared 32-core machine, the
load average reached 400 and almost every test timed out. Polls now slow down with the time of a read, and each daemon
gets at most 4 cores. Pass a small `-parallel` with `-race`.

A host that is not scheduled for a few hundred milliseconds is a failed next hop to its peers. On a machine that is
overloaded to that degree, the tests that count path changes can fail. So did `TestStaleSourceReachesOnlyTheNewOwnerOfAnAddress`, once, at
a load average of about 90: a direct packet took 213 ms, so its reply went to a gateway, which knew that its port was deleted.
