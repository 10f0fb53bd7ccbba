# Hosts without a working standby connection kept a silent frontend for seconds

**Found** by models running fault workloads: boots missed their promise in `silent-zone.yaml` and `faults.yaml`, and hosts that were cut one way from two
frontends delayed `in_force` by 6.8 s.

**Cause.** A host left a silent frontend early only for its standby connection. That may lead to a frontend that is silent too or has restarted, and a host has
none for some seconds after each move. It then waited 2.25 s, and could pick another silent frontend for a handshake timeout of 3 s. In a run of
`silent-zone.yaml` at a2b6ac0, 3,333 hosts moved within 1.5 s and 739 after 2 to 3.5 s. In one of `faults.yaml`, all five boots above 0.8 s were due within 1 s
of a frontend's pause or partition, and their writes took 2 ms. So the single leader, which had been suspected, was not their cause.

**Fix.** If the standby connection is missing or does not answer, the host dials up to two other frontends beside it, and takes the first that greets it. It
does so only where the frontends have room for standby connections and its own had reported no lag, because handshakes [feed an
overload](../../decisions/frontend-failover.md#overload). It asks a standby that is stale for an election every 150 ms. That delay used to double without a bound, and
overflowed at the 36th attempt.

**Tests.** `TestHostLeavesSilentFrontendWhoseStandbyIsSilentToo`, `TestHostLeavesSilentFrontendBeforeItHasAStandby`,
`TestDelayBetweenProbesOfAStaleStandbyDoesNotOverflow`. `TestSilenceCausesNoEarlyHandshakeOnLaggingOrFullFrontends` is the control.

## Runs

These runs were on 32 otherwise idle cores, and all were valid. "After" is several commits, which also have the fixes for [sparse
flows](sparse-loss-beside-silent-frontend.md) and [paused gateways](../packets/paused-gateway-delivers-old-packets.md). `silent-zone.yaml` did not yet have its allow lists
and TCP flows.

| Workload | Seed | Build | Passed | Worst 10 s p99 of boots, ms |
|---|---|---|---|---|
| `silent-zone` | 15927854 | a2b6ac0 | 0 of 1 | 649 |
| | | After | 5 of 5 | 359, 356, 376, 397, 369 |
| | 713233134, 570106569, 71639673, 23221456, 67213905 | After | 5 of 5 | 84, 409, 188, 408, 244 |
| `faults --scale 0.02 --duration 120s` | 928184451 | a2b6ac0 | 0 of 1 | 2,178 |
| | | After | 4 of 4 | 442, 747, 484, 434 |
| | 859504752 | After | 1 of 1 | 648 |
| `lossy-frontend` | 586986908 | After | 1 of 1 | |
| `sparse-zone-loss` | 671586333 | After | 1 of 1 | |
| `many-gateways` at 1,250 datagrams/s | 144405175, 600248942 | After | 2 of 2, without a suspicion | 133, 36 |
| `starved-frontends` | 33292996 | After | 1 of 1, with one host move | |

ecbe169 passed `silent-zone` five times of five with seed 15927854, and once each with 529311800, 904377836, 886628270, 67548847 and 222612773.

348eff0e passed two of two runs each of `faults-correlated --scale 0.004` with seed 500290226 and `faults --scale 0.02 --duration 120s` with seed 217436853, which had failed earlier.

With 400 hosts on four busy cores, in one run each, one-way cuts from two of three frontends delayed `in_force` by over 5 s before and 1.8 s after. With two
frontends, one restarted and the other cut 15 s later, it was 2.2 and 0.7 s.

**Cost.** If all frontends stall for over 0.6 s without having lagged, each host starts up to three handshakes. That has not run on a full fleet.
