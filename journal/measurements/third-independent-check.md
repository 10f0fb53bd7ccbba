# Independent check after group ticks, standby connections and witnesses

A model that did not write the code made this check. Every run is listed, and each had a fresh seed. All ran on 8 cores of one shared machine.
[independent-check.md](independent-check.md) is the previous one.

## Method

| Promise | Judged by |
|---|---|
| An acknowledged write survives crashes, erased and rolled-back disks, and shard moves | Checker, recorder |
| Reported versions never decrease; no packet crosses tenants; after `in_force`, no denied packet arrives | Checker, recorder |
| `WaitForVersion` names every host that has not reported, or still holds a departed port | Recorder; the checker for reports only |
| After a restore, hosts with discarded writes stay pending | Recorder |
| Delivery, lossless path changes, forwarding without a controller | Checker |
| At p99, a boot takes 1 s, and a version or revocation 2 s | `fathom-bench` |
| Real guests, several machines, power loss, the upgrade, a soak, lost witnesses, a rollback of most controllers, the full fleet size | Not checked here |

The **recorder** is a program outside the repository that shares no code with Fathom, and uses the JSON APIs and the command line. It runs 5 controllers,
3 frontends, 3 gateways and 600 simulated hosts. After each wait it reads the hosts' reports and ports, so it misses an answer that is only milliseconds early.

- `faults`: ten tenants of 3 to 400 ports, and transient ones that lose all their ports. Hosts are cut, delayed, paused, crashed and wiped. Frontends are killed,
  paused, and cut from the feed, from their hosts or from UDP. Gateways fail singly, and up to all five controllers at once.
- `disks`: the same, and one or two controllers return on erased or rolled-back disks.
- `ticks`: half of the hosts, and so of the relays, fail in five ways. Then one frontend at a time is paused, killed, or loses its ticks.
- `waits`: 10,000 waits for 500 versions of a tenant with 400 hosts, of which one is down.
- `restore`: two hosts that hold discarded writes are cut off during a restore.

## Findings

No run violated isolation, durability, enforcement or `in_force`.

| Finding | State |
|---|---|
| When the lost zone held the leader, hosts kept their silent frontend for 2 s. Each probed its standby once, found it stale during the election, and did not ask again. | Fixed: a host probes it up to twice more. The cost of those probes in a large overloaded fleet was not measured. |
| In `sparse-zone-loss`, a sparse flow can lose a packet 1.5 to 1.7 s after the cut, beyond the exemption. c72763b does too. | One valid run had one such loss after the fix. [Fixed later](../bugs/sessions/sparse-loss-beside-silent-frontend.md). |
| The checker did not notice waits that ignore hosts with a departed port. | **Open.** The recorder finds it. |
| The report's "hosts connected" was 10 to 15 s after some faults, although versions were current within 1 s. | Not traced; possibly hosts that were sampled while they moved back. |

`sparse-zone-loss` cuts three zones in turn. The table has the time until all hosts were current; a star marks a cut that stopped writes for an election.

| Build | Scale | Seed | Hosts current, ms | Lost without exemption | Outcome |
|---|---|---|---|---:|---|
| 742f0e1 | 1 | 894344314 | 2,254\*, 2,178\*, 1,956\* | 4 | **Invalid** (9.4% of packets late); it shared its cores |
| bb1818e | 1 | 740407649 | 2,262\*, 607, 2,580\* | 5 | **Invalid** (1.2%) |
| 993565b | 0.5 | 852792943 | 2,195\*, 550, 551 | 0 | **Failed:** version p99 of 2,005 ms in one window |
| 993565b | 1 | 830231621 | 672\*, 2,269\*, 576 | 0 | Passed |
| c72763b | 1 | 386237567 | 937\*, 1,789\*, 1,681 | 4 | **Failed** |
| 8b35bed with the fix | 0.5 | 509456207 | 885\*, 467, 518 | 0 | Passed |
| The same | 1 | 816354594 | 821\*, 653, 1,007 | 0 | **Invalid** (1.2%) |
| The same | 1 | 869683563 | 900\*, 684\*, 662 | 1 | **Failed** |

## Other runs of `fathom-bench`

None had a violation. Two ran at a time.

| Commit | Workload | Scale | Seed | p99 of boot, revocation, version, ms | Outcome |
|---|---|---|---|---|---|
| 742f0e1 | `faults` | 0.005 | 621968397 | 29, 220, 324 | Passed |
| 742f0e1 | `faults-connections` | 1 | 45040408 | none, 23, 37 | Passed |
| 742f0e1 | `faults-correlated` | 0.005 | 451253880 | 26, 38, 683 | Passed |
| 742f0e1 | `faults-batches` | 0.005 | 858522482 | 176, 92, 531 | Passed |
| 742f0e1 | `partitions` | 0.003 | 820031963 | 22, 22, 52 | Passed |
| 742f0e1 | `faulty-controller` | 0.003 | 254326569 | 179, 85, 218 | **Invalid** (1.2%). No fault stopped writes for more than 410 ms. |
| 8b35bed | `grow-controllers` | 0.005 | 181903337 | 14, 12, 154 | Passed |
| 8b35bed | `heavy-waits` | 1 | 707354999 | 47, 34, 196 | Passed |
| 15ed812 | `faults` | 0.005 | 725760427 | 180, 170, 349 | Passed |
| 15ed812 | `faults-correlated` | 0.005 | 103102430 | 53, 18, 373 | Passed |
| 15ed812 | `faulty-frontend` | 0.003 | 420209327 | 407, 26, 426 | Passed |

## Recorder

| Commit | Scenario | Seed | Writes | Answered waits | Outcome |
|---|---|---|---:|---:|---|
| 742f0e1 | `faults` | 60226626 | 1,349 | 1,151 | **170,153 false violations:** the recorder misread the simulator's field names. |
| 742f0e1 | `faults` | 154021282 | 1,764 | 1,473 | **20 false violations:** the simulator forgets a wiped host's reports. |
| 8b35bed | `faults`, `restore` | 779861138 | 1,835 | 1,641 | No violation |
| bf0159d | `faults` | 729100406 | 1,653 | 1,597 | No violation |
| bb1818e, 15ed812 | `disks` | 494099821, 473389710 | 5,765 | 5,396 | No violation |
| 742f0e1, bf0159d | `ticks`, `restore` | 514186833, 333050048 | 289 | | No violation. The slowest reachable host took at most 863 ms, against 296 ms without a fault. |
| bb1818e, bf0159d | `waits` | 629393329, 498388515 | 1,459 | 20,000 | None returned early, and all within 332 ms of the host's restart. |

A neighbor's write and wait had a p99 of 74 and 33 ms without the pending waits, and 105 and 38 ms with them. In the four clean runs of `faults` and `disks`,
956 answers were `in_force` for more than 128 hosts.

## Builds with a check removed

One binary of 8b35bed had all mutations, as in the previous check. Most had `faults-dense --scale 0.005 --duration 25s`, four at a time. Those runs were invalid,
except that of `reply_unmarked`, so only violations count. Without a mutation there was none, in that workload (seed 941876448) and in the recorder (134499642).

| Mutation | Seed | Violations in `fathom-bench` | In the recorder (seed) |
|---|---|---|---|
| A claim confirms any index | 465294573 | 1,661 reports, 636 enforcement | 42,735 (334480467) |
| `claim_covers_late_host` | 156474802 | 669 reports, 1 lost packet | 1 (965538051) |
| A wait ignores departures | 952667323 | **None** | 522 (508905374) |
| A wait ignores the previous epoch's hosts | | Not run: it has no restore | 36 (39828951) |
| `gateway_ignores_firewall` | 384732142 | 24,880 enforcement | |
| `gateway_ignores_source_binding` | 456415010 | 18 enforcement | |
| `firewall_change_keeps_direct_rule` | 49389620 | 4,971 enforcement | |
| `route_change_keeps_direct_rule` | 58682951 | 390 enforcement | |
| `destination_ignores_direct_permissions` | 437648423 | 34 enforcement | |
| `source_ignores_direct_permissions` | 527806278, 751802609 | **None**; then 68 enforcement at scale 0.01 for 36 s | |
| `reply_ignores_opening_rules` | 653447741, 944626767 | **None**; then 430 enforcement likewise | |
| `reply_unmarked` | 504039266 | 10,160 lost packets | |
| `restart_loses_connections`, in `faults-connections` | 927574454 | 301 lost packets | |
| `destination_does_not_return` | 986463894 | 7 lost packets. Weak evidence, because starved runs also lose packets. | |

No mutation of isolation or durability was run on processes.

## Fault tests that changed since c72763b

| Test | Verdict |
|---|---|
| Checker: gateway exemptions, moved connections | Stricter. A fault of all gateways excuses 1 s, a cut from one source of changes nothing, and a connection must follow its port. |
| `ledger.read` | Stricter: only a replica that was emptied during the read is excused. |
| Simulation: `verifyDirectLoss` | Stricter: a lost relay message postpones only its own hosts' failover, and an underlay check none. One case is new: a destination without a packet key counts as a loss. |
| `TestAuthorityIsReplacedWithoutLosingAPacket`, `TestStateReportsRevealADifferentReplica`, `TestCNIPluginCollectsOnlyGarbage` | As strict |
| `TestHostViewNeverComesFromAnAbandonedSession` | As strict. It waits for a new version, because a retained claim rightly confirms the old one. |
| `testDryRun`, `TestTombstoneOutlivesTenant` | They follow documented changes: IDs from the clock, and holds up to the hop limit. |
| `TestApplyDoesNotUndoOtherWriters` | It follows a change: another writer's port is kept instead of refusing the plan. Conflicting edits are still refused. |
| `TestRetriesAreHarmlessWhileAHostIsDown` | **Looser by design:** Terraform only warns of a pending host, unless a postcondition requires `in_force`. |
| `TestTsharkDecodesGeneve` | Slightly looser: the capture's filter also omits a datagram with a wrong first byte. |
| `TestMessagesToAllHostsArePaced` | It had lost its bound per slot. Restored, except for versions: ticks reach up to 192 hosts in a slot, against 64 before. |
| `TestHostsAvoidLaggingGatewaysOnlyAsFarAsTheOthersHaveRoom` | Stricter than its predecessor about the pool's capacity |
| `admission` | **Looser by design:** an overload's latency may be 750 ms instead of 30, the floor is 500 writes/s instead of 2,500, and a stall may refuse heavy tenants. The test of a stall during an overload had no successor. It was restored, with a backlog of 500 ms instead of 50. |
| `raftnode` and `test/e2e`: leaders | They assert one leader instead of equal shares. `TestBusyShardsGetDifferentLeaders` needs commands 32 times as large. |
| `TestHealthyHostOfALargeFleetChecksItsUnderlayRarely` | **Looser by design:** a fault clears in 2 minutes instead of 7 s. |
| Deleted tests of datagrams, calls, the governor and impairment | Their mechanisms are gone. Tests of ticks and standby connections cover lost, blocked and forged messages. Without impairment, `faulty-frontend` passed. |

## Repeat on 9811404

Another model repeated the check once, on 12 cores of the same shared machine. No run violated isolation, durability, enforcement or `in_force`. One run failed.

| Workload | Scale | Seed | p99 of boot, revocation, version, ms | Outcome |
|---|---|---|---|---|
| `faults` | 0.005 | 740534425 | 353, 234, 492 | Passed |
| `faults-connections` | 1 | 807558599 | none, 12, 31 | Passed |
| `faults-correlated` | 0.005 | 724349313 | 165, 15, 378 | Passed |
| `faults-batches` | 0.005 | 91031046 | 87, 16, 371 | Passed |
| `partitions` | 0.003 | 423063340 | 16, 19, 51 | Passed |
| `faulty-controller` | 0.003 | 612418607 | 176, 53, 131 | Passed |
| `grow-controllers` | 0.005 | 19916366 | 14, 12, 153 | Passed |
| `heavy-waits` | 1 | 705568578 | 29, 23, 177 | Passed |
| `sparse-zone-loss` | 1 | 671586333 | none, none, 427 | **Failed**, in a valid run: a violation of autonomy. One of 39,350 packets, sent 1.60 s after a cut, was lost. That finding stays open. |
| `overload-sustained` | 1 | 460172431 | 150, 178, 283, from 10 s after the overload | Passed. During the overload 41% of the writes failed, and the median write took 6.9 s. |

The recorder found no violation in `faults` (seed 577884625), `disks` (15828418), `ticks` and `restore` (439549542), or `waits` (13690854). They made 6,236 writes.
The slowest reachable host took at most 816 ms. All 10,000 pending waits ended within 232 ms of the host's restart.

`restart-controllers` lost no packet, in runs that alternated with the release. They are too small to explain the 1,037 packets that a saturated run at scale 0.25 had lost.
The slower median wait is a cost of [settled positions](../decisions/settled-positions.md).

| Commit | Scale | Seed | Writes unavailable, ms | Version p99, ms | In force p50, p99, ms | Outcome |
|---|---|---|---:|---:|---|---|
| 73c44de | 0.05 | 732387333 | 1,715 | 166 | 223, 284 | Passed |
| c72763b | 0.05 | 419648795 | 1,752 | 320 | 30, 80 | Passed |
| 73c44de | 0.07 | 798708796 | 3,958 | 171 | 233, 335 | **Invalid** (1.2% of packets late) |
| c72763b | 0.07 | 855978125 | 2,150 | 373 | 61, 232 | Passed |

A reading of the last commits found no defect in their code.

| Commit | Tests |
|---|---|
| e83338a | **Looser by design:** the deleted test required `no_gateway` within 11 s in a large fleet. That fault now waits for the fleet's interval, like the others. The new test fails without the limit on probes. |
| 3b7156f, 0917bef | Stricter. Each test fails without its fix. |
| 88ddef6 | The new test covers the queued acknowledgement, but not the frontend's call of it. |
| bf0159d | **It adds no test.** |
| 2a6c4ad, 79398ce | `TestBusyShardsGetDifferentLeaders` asserts the same at a lower threshold; unit tests cover the default. `TestLargestCommandsReplicate` is **looser:** it runs alone, with five times the default election timeout. |
| 0794219, bd526d1, 73c44de | As strict |

A search for duplicates of six lines or more since c72763b found one outside generated code: the tests of `link` wrap a listener twice, as `stallingListener` and `oneWayListener`.

## Repeat with real guests, an upgrade and a soak

A third model made this check on 6 cores of the same machine, whose load average reached 50. No other machine was available.

| Promise | Source | Judged by |
|---|---|---|
| A version means that the write is saved; reads are linearizable; a retry takes effect once; no ID is reissued | Requirements, guarantee 1 | Checker, recorder |
| A killed, paused or cut node, or one with an old or empty disk, gives no wrong answer | Robustness | Checker, recorder |
| Reports never decrease, and a wait names every host that has not reported | Requirements, guarantee 2 | Checker |
| A reported or `in_force` version is enforced, on established connections too | Requirements, guarantee 3 | Checker, recorder |
| Permitted packets arrive, also during path changes and without a controller | Requirements, guarantees 4, 6 and 7 | Checker, recorder |
| Connections under allow lists survive an agent's crash and a move | Guarantee 4 | Checker, recorder |
| No packet crosses tenants | Requirements, guarantee 5 | Checker, recorder |
| At p99, a boot takes 1 s, and a version or revocation 2 s | Requirements, guarantee 8 | `fathom-bench` |
| During an upgrade, changes take effect, any process can go back, and only an agent's restart loses packets | Changelog | Recorder |
| Power loss, several machines, a restore, the full fleet size | | Not checked here |

This **recorder** was written afresh. It runs 5 controllers, 3 frontends, 3 gateways, 4 real agents and 200 simulated hosts, each daemon in its own network namespace.
Three tenants with allow lists and equal addresses send numbered UDP packets and kernel TCP streams, while allow rules come and go. Eight small tenants write continuously,
and a heavy one creates and deletes 500 of its 8,000 ports in each write.

- `faults`: each role is killed and paused, up to all controllers and all frontends; nine one-way cuts; two guests move; two controllers are added and one is removed.
- `disks`: two controllers or two agents return on empty or old disks, eight times; the same moves and membership changes.
- `upgrade`: the changelog's steps 2 to 5, with a rollback of one process of each role before step 5, and a SIGKILL of all controllers after it.
- `short`: four of the faults.

### Builds of 41b7b68 with a check removed

Each had one run of `faults-dense --scale 0.005 --duration 25s` on 3 cores. A star marks an invalid run, of which only the violations count.
`TestRemovedCheckIsCaught` caught all of its mutations, including the three that `fathom-bench` missed.

| Mutation | Seed | Violations in `fathom-bench` | In the recorder's `short` (seed) |
|---|---|---|---|
| No mutation | 673379133 | None | |
| `gateway_ignores_firewall` | 185779022 | 28,796 enforcement | |
| `gateway_ignores_source_binding` | 339682874 | 12 enforcement | |
| `firewall_change_keeps_direct_rule` | 513805167 | 4,678 enforcement | |
| `route_change_keeps_direct_rule` | 240193100\* | 1,193 enforcement | |
| `destination_ignores_direct_permissions` | 807336894\* | 58 enforcement | |
| `reply_ignores_opening_rules` | 777276863\* | 25 enforcement | |
| `reply_unmarked` | 354351379\* | 17,824 lost packets | |
| `claim_covers_late_host` | 818172088\* | 687 reports | |
| A wait answers `in_force` despite pending hosts | 171190807 | 227 enforcement | 42 denied messages arrived (783604066) |
| Reads have no barrier | 658803721 | 11 durability | |
| A retry is executed again | 737552025\* | 5 durability | |
| `restart_loses_connections` | | Not run | 3 stalled TCP streams (268183149) |
| `source_ignores_direct_permissions` | 4742766\* | **None** | |
| `tick_overtakes_update` | 15352326\* | **None** | |
| `gateway_does_not_pass_to_peer` | 448160680\* | **None** | |

### Tests that changed since the last repeat

| Commit | Test | Verdict |
|---|---|---|
| 53513c8 | `TestHistoriesCoverEveryPathAndFault` | **Looser:** a path must occur in 200 seeds instead of 20. Those are the seeds that `TestRandomHistories` judges, so it still shows that each path is judged. |
| 2a495ef | Checker: `wasOnDirectPath` | **Slightly looser, and right.** It is unchanged for a packet sent between its neighbors. One sent over 10 ms from them still needs a gateway's fault as its excuse. |
| 1eea16c | `gateway_does_not_pass_to_peer` | As strict: it still disables every pass, and must lose a packet. No mutation now ignores the peers' answers. |
| 25f6e6e | `TestAllHostsReconnectWhileSomeAreStalled` | Stricter: the same 400 MiB now also cover stacks and code. Only untouched pages no longer count. |
| 5517b99, dbf9aa3 | `link`: lagging gateways | **Looser by design:** hosts leave a gateway that answers after 1 s of lag instead of at once, and a repeated lag extends nothing. The assertions about capacity are unchanged. |
| 8f47a75 | `TestUnderlayFaultIsReportedWithinTenSeconds` | **Looser by design:** its successor requests the check, so it bounds the check but not the time until one starts. |
| 4e97c92 | `raftnode`: leaders | **Looser by design:** no test requires that leaders spread, under load or over a large cluster. `TestBusyShardMovesNoReplica` went with the load meter. |
| 376d864 | `TestHostAvoidsTheZoneOfItsSilentFrontendAtOnce` | **Looser** about probes, which it no longer forbids; stricter about time. |
| 327b8f4 | `TestControllerAdditionRefusesOutdatedCredentials` | It follows a documented change: a revoked name can be added again. The tests of revoked tokens are stricter. |
| ffb36fa | Frontend fixture: departures | It follows a change: a departure may name a binding that the host never had, but never a current one. |
| ae4189b | Three tests of old images | They were looser until 25f6e6e restored the early write. |
| 37ffa5d, 53569fc, 42dffb3, 41b7b68, 11a944f, a1843a8 | Congestion, learners, removal, early ticks, recent versions, ended links | Stricter |
| a99dd4b, c58accb, de89e9a | Workloads | Stricter: faults hit the leader, and the overload is higher. But the leader's zone may hold one controller, where `zone-1` held two. |
| 2f64fe6, 993565b, 1170358, 3e0afed, e55833f, 74ebd15, c9a3b1a, 5ea3ee4 | | As strict |
| 7412fb0 | `TestHostLeavesASlowGatewayButNotWhenAllAreSlow` | **Looser by design:** a gateway is reported at a delay of 550 ms instead of 300. The host must still leave it at 300 ms. |
| 475e4f3, c3604c9, 6047806 | | They only add tests. |

### Soak

`soak --scale 0.004 --change-rate 300` ran on 41b7b68 for 30 minutes on 3 cores, with seed 773654069 and a large tenant of 150,000 ports. It had no violation, but was **invalid**
(3.9% of packets late, generator 21 ms late), so there is still no valid soak. It missed the latency promises: the p99 of boots and revocations was infinite, and that of versions 3.1 s.

| Largest process, MB | Thirds of the run | Peak | End | Levels off |
|---|---|---:|---:|---|
| Gateway, resident | 63, 71, 70 | 93 | 70 | Yes |
| Frontend, resident | 102, 176, 179 | 184 | 179 | Yes, but near its peak although the large tenant is gone |
| Controller, resident | 181, 335, 421 | 450 | 450 | **No** |
| Controller, disk | 34, 147, 227 | | | **No**, nor do its open files (54, 62, 70) |

The run had about a third of the 1.5 million writes that fill a controller's logs, so it neither shows nor excludes a leak there.

### Fault runs and the upgrade

Each ran on 3 cores. The upgrade restarted binaries with SIGTERM, without `dpkg` or systemd. The missed latencies were not traced.

| Commit | Run | Seed | Outcome |
|---|---|---|---|
| 41b7b68 | `faults-dense`, 25 s | 673379133 | **Failed** without a violation: hosts were behind for 4.7 s while two of three frontends received nothing for 3.8 s. |
| 41b7b68 | Recorder: `short` | 858724209, 417019283 | **Bugs of the recorder:** it reused an address, and then closed its own sockets early. |
| 41b7b68 | Recorder: `faults`, `upgrade` | 494741947, 492806109 | 0 violations |
| dced2f1 | Recorder: `disks` | 417964763 | 3 violations in 11,230 writes and 121 revocations |
| dced2f1 | Recorder: `faults` | 23299262 | 0 violations in 13,162 writes and 140 revocations |
| dced2f1 | Recorder: `upgrade` | 254069417 | 0 violations in 6,393 writes and 76 revocations |
| dced2f1 | `faults-batches --scale 0.004` | 115823040 | **Invalid:** 0 violations; the simulators sent 1.6% of packets more than 10 ms late |
| dced2f1 | `faults-connections` | 768998036 | Passed: 0 violations |
| dced2f1 | `faults-correlated --scale 0.004` | 500290226 | **Failed:** 0 violations; round_trip_ms has a p99 of 1149.0 in the 10 s from 16s (1896 samples) |
| dced2f1 | `faults --scale 0.004` | 192478111 | Passed: 0 violations |
| dced2f1 | `grow-controllers --scale 0.004` | 881299234 | Passed: 0 violations |
| dced2f1 | `partitions --scale 0.003` | 283456632 | Passed: 0 violations |

In `disks`, three TCP streams from a server to a silent client stalled when two agents lost their disks, and had not resumed 50 s later. That matches a
[documented limit](../../docs/guarantees.md#4-delivery-delivery) which the recorder does not excuse: the connection resumes only with the opener's next packet. That resumption was not tried.
