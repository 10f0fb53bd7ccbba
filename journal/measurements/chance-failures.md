# Tests that fail by chance on a machine that loses CPU time

`make test` had failed in its end-to-end stage on a noisy virtual machine, and the test's name was lost. These runs provoked such failures.

## Method

Each run had two cores. A `SCHED_FIFO` process on each took both at the same random moments, for 50 to 300 ms. That was 15% of the time, or 30% in one run,
which also shared its cores with other tests for two minutes. The cluster tests ran three at a time, and four in that run; the default on two cores is two.
Compilers and the linter sometimes ran on the same cores. Stalls of the disk, and pauses of one core alone, were not imitated.

| Suite | Lost time | Failed before | Failed after |
|---|---:|---:|---:|
| `test/e2e` | 15% | 2 of 78 | 0 of 80 |
| `test/e2e`, with fixes 1 and 2 | 30% | 2 of 78 | Not run |
| `test/e2e/guest` | 15% | 0 of 74 | 0 of the 1 changed test |
| `internal/cli` | 15% | 1 of 59 | 0 of 61 |
| `internal/controller/raftnode` | 15% | 1 of 144 | 0 of 148 |
| 19 other packages with real clocks | 15% | 0 of 318 | Not run |

Each cell is one run, so the counts alone prove little. The evidence for a cause is its deterministic test or injected delay.

## Causes

| | Test | Wrong | Cause | Remedy |
|---|---|---|---|---|
| 1 | `TestRollingUpgradeAndRollback` | Product | A wait gave up because no frontend was responsive, and checked again for its answer. If one had returned, it listed pending hosts long before its timeout. | The answer uses the value that ended the loop. Release 4 has the bug too, so the tests continue a wait that its controller ends early. |
| 2 | `TestRemovedControllerLeavesStatusToTheOthers` | Both | After its own pause, a controller gave frontends 20 ms to report before it called them unresponsive. This is the likely trigger of 1. The test also forbade a true report of a paused frontend. | The controller's own stall is not a frontend's silence. A version of the test that allowed transient problems of other roles was undone, as it was looser. The "after" run had it. |
| 3 | `TestUnwritableCredentialsDirectoryFailsReadinessAndWrites` | Product | If the deadline falls into a call's last attempt, the error was "no response", without the cause that earlier attempts had got. This is by reading: 12 repetitions did not fail. | The error also has the last answer. |
| 4 | `TestRestoreRefusesALaterEpochAndExceedsItWhenRepeated` | Test | It stopped the cluster before a member had published its metadata. 25 repetitions did not fail, but a delay of 700 ms in the publication failed it and two other tests. | The fixture waits for the metadata. All 148 tests pass with that delay. |
| 5 | `TestEveryControllerAnswersForEveryShard`, at 30% | Product | A controller that had not heard from its quorum for 600 ms refused calls. | Asking again after that refusal was tried and undone, as it is a retry. [It now waits for a reachable quorum](../bugs/api/stalled-quorum-refuses-calls.md). |
| 6 | `TestReplicasRestartFromPeersWithoutControllers`, at 30% | Product | 72 packets were lost when a gateway ended its drain after 2.8 of 5 s, without controllers. The gateway counts its own pause towards the idle second that ends a drain, but it is not shown that this happened. | A stall no longer counts as idle time. Nine repetitions at 30% passed both with and without that, so the loss remains a known issue. |

A full CI run on an idle machine found a seventh, in the product. A member that had joined an unstarted restore named the remedy only in the error of the prepared member.
If that one had answered before its disk was erased, the reason had no remedy, and `TestEpochWhoseOnlyCopyIsErasedDoesNotServe` timed out. A new test forces that order.
Another run failed in `TestEntryIsAppliedBeforeItsOwnFsyncAndSurvivesACrash`, which blocked a follower's fsync right after an election. By reading, the leader then still probes that follower.
With one write before the block, it hung in 0 of 240 runs under load, against 5 of 153.
Under the race detector on three shared cores, a Raft test and a client test that encoded 150 MB starved each other; Raft's tests now have their own cores, and the client's limit is injected.

Reading found one more race. `TestUnderlayFaultsHaveAName` took any problem that named the host for the injected fault, and now waits for the expected one.

## The limit on a change during an upgrade

`maxChangePause` is still 2 s, but is measured by `runningClock`. Its thread moves from core to core every 5 ms, and counts at most 25 ms for a step. It stops while any core is taken
away, and runs on while a daemon stalls. With a sleep of 2.6 s injected into a controller's first wait, the test failed under noise, with 2.9 s.
Without it the slowest change took 365 ms by this clock; an earlier run had 487 ms by the wall clock. So this limit was not near failing at this noise, contrary to the first guess.

## What still depends on the wall clock

None of these failed.

- Several tests of `internal/cli` use `--wait --timeout` of 1 to 3 s for a wait that must time out. The same flag limits the write, which must succeed.
- `TestFurtherBackupCallsShareTheTimeout` allows 8 s, and `TestKilledProcessDoesNotWaitForItsSockets`, which was not run, 3 s.
- A test that requires no lost packet fails if a pause is long enough for hosts to see a failed path.

The five remaining calls of `ExpectFailure` follow synchronous steps, and their tests read no clock near them.

## A later run on four overloaded cores

Four loops created and stopped new clusters of three controllers, beside eight repetitions of three tests.

| What | Failed |
|---|---|
| A new cluster is ready within 45 s | 0 of 221. The one hang in CI did not recur, so leftover packet filters remain its probable cause. |
| `TestReplicasRestartFromPeersWithoutControllers` | 0 of 8 |
| `TestPacketFloodDropsOnlyTheFloodingTenantsPackets`, after [its fix](../bugs/packets/flood-starves-other-workers.md) | 0 of 8 |
| `TestEveryControllerAnswersForEveryShard` | 2 of 8, both by cause 5 before its fix |
