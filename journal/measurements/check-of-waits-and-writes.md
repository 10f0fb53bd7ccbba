# An independent check of waits, the write path and the upgrade

A model that wrote none of the code listed the promises below, and checked them on real processes with simulated hosts. Up to four clusters shared 4 cores of a busy Xeon VM,
so no latency was judged. For the same reason most `fathom-bench` runs were invalid by their generator's lateness; the checker judged their histories all the same.

## Finds

| Promise | What happened | Fix and test |
|---|---|---|
| A controller takes at most 512 MiB more than its state | One with 6,000 ports had 2.1 GB resident just after a restart. In 40 starts of an empty one, the peak was 4,133 MB once, and otherwise at most 64. `RequestHugePages` allocated its range with `make`, and the runtime clears all of an object that overlaps a dirty page. A container's memory limit would end that process. | The range is allocated without clearing. The peak of 120 starts was then 69 MB. `TestRequestHugePagesMakesNoPageResident` |

The first guess was the collector's new headroom. The first form of the test passed on the bug, because the runtime does not clear pages that were never touched.

These were left as they are:

- After a rollback of all data directories, an idle shard 0 lacks nothing, and so elects a leader on the old disks. The current disks are then refused too. That is a documented limit, and its `cluster recover` lost nothing.
  But it is the usual outcome, and the error still says "start the current controllers".
- `server remove` ends with "outcome unknown" and "404 Not Found" if it reaches a controller of release 4. The command needs finalization anyway.
- A frontend that restarts without any controller fails `/readyz` with "no gateway is known" for over 5 s. Release 4 does the same, and no packet was lost.

## What held

### `in_force` binds every later packet

| Trial | Result |
|---|---|
| `TestRandomOperations`: 12 tenants revoke one flow after another, by a rule, a deleted sender or receiver, or a changed address. Hosts lose their sessions or restart without one. Servers are killed, stopped, paused, separated and removed. One variant mixes releases and finalizes; one restores a backup from before finalization. | 11 runs with fresh seeds, of 95 to 220 s. None of 3,670,000 packets was delivered after one of 8,275 revocations was in force. Every cluster became healthy, with all hosts tracked. The first three runs had only rules, and no restarts of hosts. |
| `fathom-bench run`, 200 hosts, 90 s: 97 faults, among them stale pairs, reused addresses, rolled-back and wiped hosts, the three fences and removals | 5,372 waits, no violation, and no late wait without a cause |
| Hosts reach only a removed frontend and gateway that still permit the flow; also after their agents restart, as either release | Nothing is delivered. `TestHostsThatReachOnlyRemovedServersDeliverNoDeniedPacket` |
| A stopped gateway returns as release 4 after finalization | Nothing is delivered. `TestServersOfThePreviousReleaseDecideNoPacketAfterFinalization` |
| A stale pair's tenant is deleted, or its ports are deleted, moved, tagged or readdressed. Then frontends restart, controllers crash, a frontend is removed, and the others crash. | The wait stays pending at each step. `TestNoKindOfRevocationIsInForceWhileAStalePairDelivers` |
| A gateway and a frontend stay paused for 5 minutes, and resume as the other gateway dies | They are removed, list themselves again, and deliver no denied packet. |
| Every gateway and frontend is killed and started in turn, without any controller | The gateways become ready, and waits are right once the controllers return. |

### No acknowledged write is lost

| Trial | Result |
|---|---|
| 5 controllers, 2,500 writes/s with a surge to 20,000, 80 s: 38 kills, stops, pauses, rollbacks, wipes, one-way partitions and periods of 20% loss | 265,390 writes, 649 elections, no violation |
| 3 controllers, 3,000 writes/s, 70 s: 8 faults, among them full disks and a kill of all three | 194,308 writes, no violation |
| All data directories go back by at most 40 ms of 32 writers, and only the credentials directories remember | No read lacked an acknowledged write in 15 trials, before or after the recovery. `TestControllersDetectARollbackOfTheLastConcurrentWrites` |
| `fathom-bench load --rates 2000,150000,2000` | The overload is refused. The rate is back at 2,000/s 7 s later, when the generator has sent its backlog. |

### Releases work beside each other

| Trial | Result |
|---|---|
| 500 writes/s and host faults, with 10% loss between the controllers: all servers go to the new release, back, and forward again in another order | 51,853 writes, none refused; 10,382 waits; no violation |
| 150,000 ports and 260,000 changes are written by new controllers. Controllers are then wiped and started as either release, all go back and forward, and the cluster is finalized. | Each stage gives the same list of tenants, and the same exports of about 140 of them. The status names no problem but the releases. |

### Memory, lists and exports

Each row is one run of 25 s with 6,000 ports, 2,500 writes/s, a surge to 20,000 and a killed controller. The machine's load differed, so refusals are not compared.

| Controllers | Largest resident MB |
|---|---:|
| Release 4 | 202 |
| Default | 571 and 479 |
| `GOGC=50` | 195 |
| `GOMEMLIMIT=150MiB` | 219 |

During 1,490 writes, 128 lists and exports of 6,000 ports and 400 tenants, with pages of 7 to 5,000, had each lasting resource once and in order.
With names such as `null`, `1e3`, `0o7` and `2027-01-10`, exports and JSON lists differ from release 4's only by the new fields, and an export applies without a change.

## The tests can fail

| Removed from the product | Failures |
|---|---|
| The condition on stale pairs | 6 delivered flows in one random run of 30 s |
| The record of acknowledged entries | 3 of 6 trials of the rollback |

## Not checked

- A real memory limit. Only resident sizes were measured.
- Real agents, guests, uplinks and public addresses; more than 500 connected hosts; more than one machine.
- Writes near the benchmarks' rates under faults, and so the spreading of leaders under saturation. At most 14,000 writes/s were saved.
- That Raft's datagrams were in use. The trials had the packet loss that starts them, but nothing counted them.
- Renames during a list, and changes of the controllers' membership.
- A restore with an unconfirmed fence, beyond the existing test.
