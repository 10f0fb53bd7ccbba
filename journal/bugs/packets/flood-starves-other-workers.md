# With `--capacity`, a flood on one worker starved the other workers

**Found by** a run of `make test` on a quiet machine. In `TestPacketFloodDropsOnlyTheFloodingTenantsPackets`, two other tenants lost replies from 1.03 s before a denial, with no `overload` drop.
The checker names only a flow's first loss, so replies were probably queued from then until the denial dropped them.

**Cause.** Tenants take turns within a worker, but the workers shared one token bucket without any order. The flood's worker wakes for every packet, and the others only every millisecond, when the tokens may be gone again.
The replies come from another source port than the flood, and so can reach another worker. A test in which the flood always polls first starves the other worker for good.
That this caused the one failure is inferred: 8 further runs showed no delay above 111 ms.

**Fix.** A worker that lacks tokens reserves up to 2 ms of them, so workers take turns. The longest delay of the other tenants fell from 39 to 111 ms (8 runs) to 22 to 35 (3 runs).

**Test.** `TestFloodOnOneWorkerLeavesCapacityToAnother`.

**Cost.** None without `--capacity`.

**Also tried.** Pausing a simulator for up to 1.2 s, or the gateway for up to 0.8 s, lost nothing. A pause of the gateway of 1.2 s does fail the test, but counts `expired` drops.
