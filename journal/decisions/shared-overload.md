# Host moves under a shared overload

Load alone must move no host. **That is not reached, and the changes below (c3604c9 and 6047806) were reverted.** They guard one timeout with another, had a regression, and may have
slowed a real failover. The corrected build never ran under faults.

A log of each move showed these causes:

| Rule | Defect | Change |
|---|---|---|
| Leave a silent frontend for a fresh standby | An overloaded frontend's lag returns to 0 for moments. | It is not fresh for 3 s after a loop delay of 600 ms. |
| Leave a silent frontend for any other after 2.25 s | An overloaded loop was up to 6 s late. | 8 s, if it had reported its lag and the standby lags too |
| Close a standby that takes 1 s to answer | Handshakes of 5 s followed. | 8 s, if the current frontend lags and the standby's kernel has acknowledged the probe |
| Leave a stale frontend for a fresh one | The Greeting was 375 ms old. | A second Greeting |

With 20 s of starved frontends, the first change alone left 725 moves, and all four left 1. Full runs vary far more: 959 before, and 115 and 0 with the third change active.

## What failed

- The delay of ticks as a measure of overload: the loop's delay nearly always exceeded it. Not kept.
- The third change without the kernel's acknowledgement: a host took 8.4 s to leave a partitioned frontend. The simulator of 7be58e8 does not expose its sockets, so that change is inactive in the runs below.
- **In 6047806 the second Greeting replaces the first,** so hosts move whenever both frontends become fresh together. `starved-controllers` went from 6 moves to 1,197.
  Requiring both to be fresh gave 0 in one run, which saved 1,574 changes/s.

## Results of 7be58e8

Nine cores, valid runs, no violation, no election and no link replacement. Moves include rebalancing. Without a fault the largest controller, frontend and gateway have 399, 118 and 76 MB.

| Workload | Saved per second | Best 35 s at a lower offered rate | Host moves | Largest MB | Boot and version p99 10 s later, ms | Lost packets, all exempt |
|---|---|---|---|---|---|---|
| `starved-controllers` | 2,176 | 2,447 of three rates | 1,197 | 334, 144, 81 | 47, 171 | 0 |
| `overload-sustained` | 4,485 | 4,431 of one | 442 | 474, 148, 85 | 306, 391 | 0 |
| `starved-frontends`, twice | 1,554; 1,491 | 873 of one | 559; 344 | 301, 140, 81 | 90, 191 | 2,797; 5,179 to VMs that had not started |
| `starved-gateways` | 2,717 | 2,471 of one | 0 | 363, 128, 113 | 33, 164 | 6,538 at those gateways |
| `overload-new-tenants` | 200 of 200 | | 0 | 303, 208, 110 with 200,000 more ports | 12, 152 | 8 to VMs that had not started |

So few rates do not establish the capacity. An earlier run of `overload-sustained` had two elections in shard 0, probably because [a starved leader skipped heartbeats](../bugs/raft/starved-leader-skips-heartbeats.md).

Small tenants' p99 of boot, revocation and version, in ms. All keep the promises, and miss the goal of 1.5 times.

| Beside | p99 |
|---|---|
| Nothing | 12, 10, 24 |
| `heavy-waits` | 41, 38, 93 |
| The same with 10,000 waits/s and callers; those above 256 concurrent calls are refused | 64, 53, 115 |
| `heavy-exports` | 33, 28, 43 |
| `heavy-deletion` | 57, 49, 144 |

Real failures, as the worst 10 s p99 of boot and version in ms, one run each:

| Workload | 596f910 | 7be58e8 |
|---|---|---|
| `zone-loss --scale 0.02` | 328, 537; invalid | 371, 476 |
| `faulty-controller --scale 0.005` | 588, 581 | 501, 574 |
| `faulty-frontend --scale 0.005` | 1,246, 682 | 1,972, 494 |

The last two have too few boots per window for the verdict. The 1,972 ms, during a pause, were not traced; an intermediate build's worst was 796.

## A second attempt

After the fixes to [failovers](../bugs/sessions/host-without-standby-leaves-late.md), far fewer of the 1,000 hosts moved, on four cores: 19 and 7 in `starved-frontends`, none in
`starved-controllers`, and 9 in `overload-sustained`. No run had an election or a violation, and all were invalid because of late packets. The starved clusters kept
the promises 10 s later; the last workload is too heavy for four cores to recover.

The 19 had left a silent frontend. A build in which a host stays with one that last reported lag from load had 5 moves, in one valid run. That is no clear gain, and it
keeps hosts for 2.25 s with a loaded frontend that has died, so it was not kept. A host cannot tell a frontend that load silences for 0.5 s from a paused one, which
it must leave at once.

## A third attempt

`test/knownissues/starved-frontends-move-hosts`, which is expected to fail, gives two frontends 1% of a core each. Their 200 hosts moved 108, 117 and 54 times, and in later runs 72, 0, 25 and 0 times.

A slow standby suggests a shared overload. So one build gave a silent frontend eight times as long as the standby had taken to answer, at most 2 s. It had 0, 0 and
37 moves, the last in an invalid run with 15 failed boots. No host left for a standby that looked fresh; redirects and the last resort after 2.25 s remained.

It was not kept. Its gain is within that variation, it misses the goal, and a standby is also slow when a failed zone's hosts all arrive, so it would multiply the delay of a real failover, which a
promise covers. That cost was not measured.
