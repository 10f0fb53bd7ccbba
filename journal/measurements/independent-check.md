# Independent check after shard placement and the new firewall

The promises were listed afresh from the requirements and `docs/`, and checked with fresh seeds by someone who wrote none of the code.
Every run is listed. [final-check.md](final-check.md) is the same check of the first release.

## Method

| Promise | Judged by |
|---|---|
| An acknowledged write survives crashes, power loss, lost disks and shard moves; reads are linearizable; a retry returns the first result | Checker, recorder |
| Reported versions never decrease, and are enforced | Checker |
| After `in_force`, no denied packet arrives, on established connections too | Checker, recorder |
| No packet crosses tenants with equal addresses | Checker, recorder |
| Offload, key rotation and faults of the control plane lose no packet; restarted hosts forward without frontends | Checker (not key rotation), recorder |
| Connections survive an agent's crash and a move under allow lists | Recorder; the checker for crashes only |
| At p99, a boot takes 1 s, and a version or revocation 2 s | `fathom-bench` |
| Each saved write has an audit record; tokens, quotas and fences survive an upgrade | Recorder |
| Restore, certificate renewal, input limits, DHCP, DNS, integrations, real guests on several machines, the full fleet size | Not checked here |

The **recorder** is a script outside the repository that shares no code with Fathom, and uses only the JSON API and the command line. It runs 5 controllers,
3 frontends, 3 gateways, 4 real agents and 200 simulated hosts, each daemon in its own network namespace, with 9,280 stored ports and ten writers.
Three tenants (two in the earliest runs) have equal addresses on the same hosts. Two have allow lists. Their guests send numbered UDP packets and kernel TCP
streams, while deny rules come and go. Its schedules are:

- `faults`: SIGKILL of agents, of all controllers and of all frontends; moves; six one-way cuts; a key rotation; two controllers added and one removed.
- `disks`: empty and rolled-back disks on two to four agents or on two controllers at once; the same membership changes.
- `upgrade`: from 4feb2a7, one process at a time.

"Late" below is the share of packets that the simulators sent over 10 ms late. Above 1% the run is invalid. "Worst" is the worst 10 s p99 of boot, revocation
and version, in ms.

## Findings

| Finding | State |
|---|---|
| During an upgrade, 30 to 65% of a sparse flow's packets from a new agent to an old one were 1 s late. The gateway's token shared bytes with the old header's generation. | Fixed and verified |
| The operations page and the changelog gave different upgrade orders. | Fixed |
| A host that received nothing from two of three gateways lost their flows for the whole cut. | Fixed; the loss now lasts 1.3 s. |
| Idle hosts used a dead gateway while the survivor was marked as lagging or had been suspected. | Fixed; `idle-hosts` went from 283 violations to none. |
| With 100 ms of delay on four of five controllers, writes stalled for 4.9 s, against 1.3 s at 4feb2a7. At 150 ms both stalled for the whole 8 s. | Improved to 0.9 and 4.0 s at ad1ded9 (seed 418788035). The latter still misses the promises. |
| The simulation failed 3 of 6,000 seeds from 73100000 at 7d4b454: 73102063, 73103722 and 73104974. | One bug of the agent and two of the oracle were fixed. 8,000 seeds from 48200000 passed at 76f64bc. |
| It failed 1 of 6,000 seeds from 91500000 at f6a0dd2. In 91505613, a packet took a subpath 0.5 s after its cut. | [Fixed later](../decisions/liveness.md#one-late-answer) |
| With all frontends cut one way from the controllers, `partitions` at scale 0.02 had a boot p99 of 5.9 s. | Fixed by ad5bb58 and 9ca883f. Only their author repeated that scale. |
| Hosts that were cut one way from two of three frontends delayed `in_force` by up to 6.8 s. They dial one frontend at a time, with a timeout of 3 s. | [Fixed](../bugs/sessions/host-without-standby-leaves-late.md) |
| Runs that are starved of CPU lose packets that no exemption covers. After the fix for idle hosts, an author's run of `faulty-zone` at scale 0.02 (10.5% late) still lost two, both sent at least 0.6 s late. | **Open** |
| `faults-dense` misses the latency promises while three or more controllers lose 30% of their packets. | **Open** |
| A tenant with 2,000 wide rules and 200 rule changes/s has its own versions delayed by over 30 s under faults. Other tenants keep the promises. | **Open** |
| The checker reports a server's TCP stream as a violation if the client's simulator was killed before it recorded the flow. | A false alarm. The simulator now flushes that record; not verified here. |
| A controller's disk does not level off in 30 minutes, and its memory does not fall after a large tenant is deleted. | **Open**; see [Soak](#soak). |

## Upgrade from 4feb2a7

| Commit | Order after the controllers | Seed | Writes | Pause in changes | Outcome |
|---|---|---|---:|---:|---|
| 7d4b454 | Gateways, frontends (changelog) | 5862243 | 23,350 | 27.3 s | **Failed:** delayed packets to old agents |
| 7d4b454 | Frontends, gateways (operations page) | 61268343 | 24,860 | 35.7 s | **Failed** likewise |
| 76f64bc | Changelog | 96222692 | 24,036 | 28.2 s | Passed |

No resource, token, host, quota or audit record was lost or changed, and no write failed. Restarting the servers lost no packet, and each agent's restart
lost about 0.1 s of its guests' packets. The pause lasts from the last controller's restart until the tenant's hosts have upgraded frontends, so it grows
with the number of gateways and frontends. About half of it here is the script's own waiting. The packages and systemd units were not part of the test.

## Recorder

| Commit | Schedule | Seeds | Outcome |
|---|---|---|---|
| 7d4b454 | `faults` | 90675057, 22964076 | No violation. The second showed the one-way cut between gateways and a host, which the recorder excuses. |
| 7d4b454 | `faults`, `disks` | 85959614, 23705110 | **82 and 86 false violations.** The check expected a deny rule to stop the server's packets, which `allow-internal` permits by themselves. It now judges the client's. |
| 76f64bc | `disks` | 23781216, 51460428, 82708841 | No violation |
| ad1ded9 | `faults` | 22964076, to verify the fix | No violation |

Each run had about 20,000 writes, 120,000 to 190,000 messages and 80 to 140 revocations.

## Power loss

At 0e24b8f, on 17 [machines](real-machines.md): 7 controllers of 2 cores, 3 frontends and 3 gateways of 1 core, and 3,000 hosts. The load was
`faults --scale 0.015 --change-rate 500 --duration 100s`, seed 15637663, and 24 of the recorder's writers. All controllers lost power twice, the second time 2 s after
the start of `cluster remove`. One zone and then all frontends lost power, and the gateways were cut from the controllers.

There was no violation in 53,052 + 31,494 writes and 1,192,351 packets, and the removal completed. Writes resumed 1.5 and 2.4 s after the controllers' restart.
The run was valid, and **failed** the latency promises around the zone's power loss: small tenants' boot p99 was 1,145 ms, and their version p99 2,333 ms in one window.

The check was repeated once at ee730f1, with seed 709946367. The 17 machines were 5 controllers of 4 cores, 3 frontends and 3 gateways of 2 cores, and 6 simulators
of 4 cores with 3,000 hosts. The harness had another machine. The load was the same, for 130 s. The servers had twice the cores and no controller was removed,
so this run does not show that the earlier latency miss is fixed.

| At s | Fault | Declared for s | Longest write, ms | Worst |
|---:|---|---:|---:|---|
| 12.5 | Power loss of all controllers | 6.4 | 7,585 | Exempt during the outage |
| 32.5 | Power loss of zone 1: two controllers, a frontend and a gateway | 8.5 | 580 | 63, 55, 1,111 |
| 54.5 | Power loss of all controllers | 5.6 | 6,578 | Exempt during the outage |
| 76.5 | Power loss of all frontends | 5.6 | 34 | Exempt during the outage |
| 100.5 | Partition of zone 2's servers from all other machines | 10.2 | 497 | 55, 47, 1,254 |

The run was valid and **passed**, with no missed promise and no violation in 68,012 + 40,063 writes and 1,522,835 packets. The p99 of boot, revocation and version
was 56, 43 and 519 ms. Exemptions covered all 2,132 lost packets. The verdict does not limit these figures, and their causes were not traced:

- `in_force` had a p99 of 10.6 s, and one infinite sample in 3,047. The workload also cuts single hosts off for up to 12 s. The slowest version took 8.6 s.
- The recorder's longest write took 8.1 s, during the partition. It retries at a random controller after a timeout of 2 s.
- 3.1% of the `forged` class's packets arrived, and the checker permitted them. Their senders were probably ports with `ip_forwarding`, which may use any source address.

## `fathom-bench` on one machine

On 8 cores of a machine that other jobs held at a load average of 35 to 120:

| Commit | Workload | Scale | Seed | Worst | Outcome |
|---|---|---|---|---|---|
| 7d4b454 | `faults` | 0.005 | 957995822 | 321, 84, 684 | Passed |
| 7d4b454 | `faults-correlated` | 0.005 | 133850067 | 12, 8, 39 | Passed |
| 7d4b454 | `faults-dense` | 0.005 | 849227454 | 294, 1,986, 2,394 | **Latency missed** during 30% loss on three controllers |
| 7d4b454 | `faults-dense`, 36 s | 0.01 | 395795270 | infinite, infinite, 4,071 | **Latency missed** during a delay of three controllers |
| 7d4b454 | `partitions` | 0.005 | 474884667 | 321, 176, 512 | **Invalid** (3.7% late), no violation |
| 7d4b454 | `zone-loss` | 0.005 | 94789791 | 212, 920, 866 | **Invalid** (3.0%), no violation |
| 7d4b454 | `grow-controllers`, 500 changes/s | 0.005 | 547053820 | 120, 57, 182 | **Invalid** (1.2%), no violation |
| 7d4b454 | `faulty-zone` | 0.005 | 718309871 | 526, 564, 617 | **Invalid** (1.2%), no violation |
| 76f64bc | `faulty-gateway` | 0.003 | | | Not judged: stopped by a time limit of the machine |
| 76f64bc | `heavy-untagged-rules` with random faults | 1 | 251084381 | 3,954, infinite, 29,494 | **Invalid** (23%), **8 lost packets.** Those examined went to ports that had just moved. |
| 76f64bc | `large-tenant`, 15 s | 0.2 | 327236143 | 2,273, infinite, 2,153 | **Invalid** (22%), **2 lost packets, unexplained** |
| 76f64bc | `large-tenant`, 15 s | 0.2 | 577682843 | 2,623, infinite, 2,834 | **Invalid** (41%), no violation |
| 76f64bc | `faults-long-delay` | 1 | 418613504 | | **17 enforcement violations**, as expected before a5d6568; invalid (1.1%) |
| ad1ded9 | `faults-long-delay` | 1 | 326141381 | | Passed |

At 0e24b8f, each on an otherwise idle virtual machine of 8 cores:

| Workload | Scale | Seed | Worst | Outcome |
|---|---|---|---|---|
| `faults` | 0.02 | 706748382 | 366, 258, 837 | **4 lost packets**, 1.6 to 1.9 s after a gateway's partition; invalid (2.8%) |
| `faults-correlated` | 0.015 | 22638911 | 207, 24, 951 | **3 lost packets**, 1.6 to 1.8 s after two gateways were killed; valid |
| `faults-dense` | 0.02 | 475398843 | 878, 579, 944 | Passed |
| `faults-connections`, `faults-long-delay` | 1 | 144599057, 976768784 | | Passed |
| `faulty-controller` | 0.02 | 350640289 | 174, 96, 580 | Passed |
| `faulty-frontend` | 0.02 | 392168223 | 562, 212, 741 | **Invalid** (2.2%), no violation |
| `faulty-gateway` | 0.02 | 418937499 | 102, 51, 607 | Passed |
| `faulty-zone` | 0.02 | 698235572 | 1,273, 727, 1,598 | **1 lost packet**, 2.3 s after a partition; latency missed during 5% loss; invalid (7.7%) |
| `partitions` | 0.02 | 394310575 | 3,890, 1,510, 5,596 | **Latency missed**; invalid (2.8%), no violation |
| `zone-loss` | 0.02 | 275087428 | 439, 629, 1,071 | **Invalid** (4.1%), no violation |
| `grow-controllers`, 1,000 changes/s | 0.02 | 926673834 | 307, 333, 952 | **Invalid** (8.8%), no violation |
| `heavy-untagged-rules` with random faults | 1 | 364397587 | 249, 443, 38,430 | Passed. Only the small tenants' latency is judged; the last figure includes the heavy tenant. |
| `large-tenant`, 15 s | 0.2 | 422477572 | 54, 46, 86 | Passed |

## After the fixes

Each run had a fresh seed, on 8 shared cores. 8dd69ec is the final product. These fleets have at most 2,000 hosts; the runs at scale 0.02 and the mutations were not repeated. [Power loss](#power-loss) was.
No run had a violation, and all were valid and passed unless marked.

| Workload | Scale | Seed at f6a0dd2 | Seed at 8dd69ec | Worst at 8dd69ec |
|---|---|---|---|---|
| `faults` | 0.005 | 483209058 | 935197237 | 266, 140, 362 |
| `faults-correlated` | 0.005 | 633299181 | 496694043 | 90, 175, 589 |
| `faults-dense` | 0.005 | 395931287 | 536804586: **latency missed** during 30% loss on all five controllers | infinite, 2,181, 4,169 |
| `partitions` | 0.003, then 0.005 | 597321830 | 526936938 | 52, 143, 172 |
| `zone-loss` | 0.003, then 0.005 | 146518134 | 859565764 | 554, 53, 566 |
| `grow-controllers` | 0.003, then 0.005 | 408492847: **invalid**, too few offloaded revocations | 691155067 | 43, 28, 67 |
| `faulty-zone` | 0.003 | 903754372 | 393172401 | 761, 467, 1,133 |
| `faulty-controller` | 0.003 | | 26013932 | 90, 322, 123 |
| `faulty-frontend` | 0.003 | | 697091305 | 407, 415, 497 |
| `faulty-gateway` | 0.003 | | 158965211 | 164, 89, 149 |
| `heavy-untagged-rules` with random faults | 1 | | 712261769 | 479, 216, 36,645 with the heavy tenant |
| `faults-connections` | 1 | | 658498929 | |
| `faults-long-delay` | 1 | 737996199: **invalid** (1.0%) | 297202764 | |
| `idle-hosts` | 1 | 859524793: **invalid** (1.9%) | 147538844 | |
| `soak`, 15 minutes at 500 changes/s | 0.004 | 313335174 | | |
| Recorder: `faults`, `disks`, `upgrade` | | 28485167, 77986207, 90836867 | 21719205, 60157405, 62067219 | |

`idle-hosts` first had 283 violations at 0e24b8f (seed 522945067). Two guesses at the fix left 406 and 160 (205996056, 601721228), and the third none (478425139).
A variant with a frontend's partition (701137604) did not reproduce the losses of `faults` seed 706748382, so their cause is inferred.

## Builds with a check removed

One binary had all mutations through `go build -overlay`, each selected by an environment variable. Most names are those of the simulation's mutation test.
Each first had one run of `faults-dense --scale 0.01 --duration 36s` at 7d4b454. Four ran at a time, so the runs were invalid, and only violations count.
The same binary without a mutation had none, in that workload and in `faults-connections`.

| Mutation | Violations |
|---|---|
| `gateway_ignores_firewall` | 64,994 enforcement |
| `firewall_change_keeps_direct_rule`, `route_change_keeps_direct_rule` | 8,814 and 2,555 enforcement |
| `source_ignores_direct_permissions`, `destination_ignores_direct_permissions` | 295 and 119 enforcement |
| `in_force` without waiting for hosts | 192 enforcement |
| `reply_ignores_opening_rules` | 75 enforcement |
| `gateway_ignores_source_binding`, `destination_ignores_version` | 20 and 2 enforcement |
| Reads without a barrier; retries executed again | 29 and 21 durability |
| `reply_unmarked` | 49,613 lost packets |
| `destination_does_not_return`, `gateway_does_not_hold`, `gateway_decides_below_version` | 10, 9 and 7 lost packets. Weak evidence, because starved runs also lose packets. |
| `restart_loses_connections` | **None**; then 207 lost packets in `faults-connections`, which was added for this |
| `stale_rule_does_not_limit_version` | **None**; then 1 enforcement in a valid run of `large-tenant` |
| `guess_unmarked`, `opener_changes_without_silence` | **None, also in `faults-connections`.** The recorder found 1 and 153 violations. |
| A moved port's connections are discarded | **None, also in `faults-connections`, with and without its faults.** The recorder found stalled TCP streams. |
| `source_address_unchecked` | **None, also in `faults`.** The gateways dropped all 245 forged packets. |
| `source_omits_applied_version` (also in `faults-connections`), `restart_without_linearizable_read` | **None.** Only the simulation catches these. |
| Raft log without fsync | Not run with `fathom-bench`. The recorder's writers found 44 violations after one power loss. |

So `fathom-bench` caught 17 of 23. It cannot see a lost handoff, because a simulated flow does not follow its port to the new host; a stricter exemption for
moves changed nothing. No mutation of the isolation checks was run on processes.

The four most starved of these runs (about 20% late) also had 2 to 70 lost packets that their mutations do not explain. Seed 395795270, which had 23, had none in a valid run
without the mutation. Agents counted `hold_timeout` drops, but the losses were not traced one by one.

## Memory

Seven runs on one cluster of 2,000 hosts, each of which created and deleted 6,000 tenants with 200,000 ports. The figures are resident MB / live heap MB, with no tenant left.

| Process | Commit | Start | Run 1 | Run 4 | Run 7 | One minute later |
|---|---|---|---|---|---|---|
| Gateway | 4feb2a7 | 38 / 40 | 88 / 71 | 102 / 85 | 115 / 92 | 115 / 88 |
| Gateway | 7d4b454 | 33 / 41 | 101 / 55 | 115 / 59 | 118 / 58 | 74 / 57 |
| Frontend | 4feb2a7 | 72 / 32 | 188 / 91 | 261 / 132 | 279 / 140 | 270 / 140 |
| Frontend | 7d4b454 | 81 / 39 | 230 / 84 | 265 / 94 | 276 / 96 | 187 / 96 |
| Controller | 4feb2a7 | 40 / 5 | 239 / 94 | 547 / 273 | 739 / 400 | 649 / 398 |
| Controller | 7d4b454 | 42 / 7 | 305 / 139 | 612 / 321 | 829 / 431 | 645 / 425 |

At 4feb2a7, heap profiles show storage that kept its largest size: the model's slabs (28 MB) and hash indexes (9 MB), and in frontends also each session's
write buffer (28 MB) and set of marked ports (20 MB). That is the likely cause of the growth at full size, which was not repeated. The live heap of both roles now levels off by the fourth run.
A controller's growth is in its request records (133 MB), Raft log (84 MB) and feed log (65 MB). These are bounded by size and not by age, so five idle minutes returned none of it.

## Soak

`soak --scale 0.004 --change-rate 1500` ran at d5ea8de with seed 878657761, and with a tenant of 300,000 ports from minute 5 to minute 9. It had 2,705,066 writes,
4,361,130 packets and 1,428 faults. It was **invalid** (4.3% late, generator 22 ms late), so there is no valid 30-minute soak.

| Largest process, median MB in minute | 4 | 8 | 10 | 15 | 20 | 25 | 29 |
|---|---:|---:|---:|---:|---:|---:|---:|
| Gateway, resident | 63 | 111 | 78 | 77 | 77 | 77 | 76 |
| Frontend, resident | 85 | 205 | 140 | 138 | 147 | 143 | 150 |
| Controller, resident | 383 | 601 | 583 | 687 | 718 | 730 | 743 |
| Controller, disk | 149 | 271 | 249 | 291 | 323 | 345 | 363 |

Gateways and frontends level off, and return 69% and 54% of what the large tenant added. Goroutines and open files level off in all roles. A controller's memory meets the report's
10% rule, but still rose by 3 MB a minute. Its disk grew by 6 MB a minute, or about 70 bytes per write. That is probably the audit store, whose limit is 64 GiB.

| Violations | Cause |
|---|---|
| 102 enforcement, in one TCP stream | The checker's false alarm. The client's simulator was killed 134 ms after the SYN, whose delivery is in the history. |
| 1 enforcement, UDP | A request that was delayed by 3 s swapped the opener. a5d6568 fixed that. |
| 9 lost packets | Seven were the first of a flow, and most followed a gateway's death, like the bug of idle hosts. They were not traced one by one. |
| Version p99 of 8.0 s in one window | It overlaps a frontend's partition and a simulator's; not traced. |

## Fault tests that changed since 4feb2a7

| Test | Verdict |
|---|---|
| `test/e2e` | As strict. No test was removed, and no limit changed. The fixture omits refused sends from its own counts, and the checker now judges them. |
| `raftnode`: `ledger.read` | Slightly looser: an empty replica that has stopped serving is no stale read. Removing replicas requires that. |
| `raftnode`: `TestRankVotersSpreadsSecondChoices` | Equivalent for the new hashed order. The other tests changed only in form. |
| Checker's exemptions | Stricter: gateway faults, boots, lost disks and reconnection now have shorter limits. One is looser: 2.5 s instead of 1 s after a fault of all gateways, and 5 s for ports bound during it. |
| `faults`, `faults-dense` | Stricter: TCP, allow lists, tags and the latency promises were added. |
| `faults-correlated` | Equal at scale 0.01. Host fault counts now scale, so it has half as many at 0.005. |
| Simulation: `verifyDirectLoss` | **Looser.** The bound follows the network's delay, as adaptive liveness requires. But one lost relay message anywhere restarts the bound of every cut link. It still found a real bug. |
| Simulation: openers, and `isRouteFailover` | Stricter than at 4feb2a7, where any received request made its sender an opener. Conditional deliveries are new, documented semantics. |
| Simulation: mutations | Seven were added. Two were left to unit tests by 08bd2c4, because return tokens make those checks redundant. |
| `agent/core`: silent direct path, first retransmission | The same 250 and 200 ms limits |
| `feed`: subscriber tests | Replaced by wider tests in virtual time. The tests of a blocked subscriber and of a failed encoding had no successor. Both were restored, and pass. |
| `admission`: `TestStalledReplicasDoNotStopAllWrites` | Its successor did not measure the guaranteed rate. It was restored, and passes. |
| `admission`: `TestSheddingEndsIfTheWholeLoadFitsAtAHigherLatency` | Stricter: it now requires that refusals end, not only that the budget rises. |
| Fault injector: routes of a fault with `peers` (ad5bb58) | As strict. The same packets are impaired, and others no longer cross the TUN device. |
| `max_path_changes_per_flow_and_minute` | Looser: the count restarts at a new receiver or a denied gap. It is a figure, and no verdict. |
