# Final check

An independent check of the promises, listed afresh from `docs/` and the goals of the project. It used new seeds and a new workload,
`workloads/faults-dense.yaml`: 25 ports per host, mostly IPv6, and 70% moves, rule changes and route changes. Every judged run is listed.

## Promises

| Promise | Judged by |
|---|---|
| An acknowledged write survives any crash; a refused one has no effect; reads are linearizable | Checker, command line |
| A host's reported version never decreases, and the host enforces it | Checker |
| `WaitForVersion` names every host that lacks the version | Checker, command line |
| No packet crosses tenants, with stale hosts and reused addresses | Checker |
| Offload, withdrawal and moves lose no packet | Checker |
| Hosts forward without a control plane, also after a restart | Checker, command line |
| At p99, a new VM is reachable in 1 s, and a version or revocation is in force in 2 s | Runs without faults only |
| A node with an old or empty disk catches up before it votes or answers | Checker, command line |
| A retry returns the first result; `expected_version` admits one writer | Command line |
| Restore and recovery keep their data; versions and IDs continue above the old ones | Command line |
| Key rotation waits for hosts and loses no packet; tokens stay confined and revoked | Command line |
| Diagnostics answer without a quorum | Command line |
| Real guests, full disks, upgrades, membership changes, fencing, certificate renewal, input limits, fairness under overload, the full fleet size | Not checked here |

## Real machines

Each run had 16 [machines](real-machines.md), scale 0.04 and 150 s. Besides the workload's faults of single hosts, all had clock steps of +90 and -120 s,
two controllers partitioned, a frontend partitioned one way, a gateway cut from hosts, a 5 s power loss on all controllers, and a controller destroyed.
In schedule A an empty machine replaced it. In schedule B it never returned; then a simulator was cut from all frontends for 8 s, another controller was
partitioned one way, and all frontends lost power.

| Commit | Workload | Seed | Schedule | Writes | Packets | Outcome |
|---|---|---|---|---:|---:|---|
| 01a131a | `faults` | 7354852, which failed earlier | A | 33,945 | 4,559,841 | Passed |
| 01a131a | `faults` | 61840217 | B | 33,900 | 4,628,996 | Passed |
| 01a131a | `faults-dense` | 90412733 | B | 60,047 | 4,322,641 | Passed |
| acbfcff | `faults` | 52739146 | A | 34,127 | 4,599,172 | Passed |
| acbfcff | `faults` | 14086625 | B | 33,757 | 4,631,050 | Passed |
| acbfcff | `faults-dense` | 37751908 | B | 60,043 | 4,267,878 | Passed |

At 01a131a, writes stalled for 0.7 to 1.0 s when a minority of controllers was lost, and for 6.7 to 7.1 s around the power loss. Hosts of a silent frontend were
current after 2.7 to 3.4 s. The slowest version report took 13.3 s (seed 61840217); its cause was not traced. `check --faults` refused the kind `cut_control`, so the
cut simulator was not declared, and excused nothing.

At acbfcff those figures were 0.7 to 0.8 s, 6.3 to 6.8 s, 2.3 to 3.1 s and 11.3 s. Hosts were current 5.7 to 8.5 s after the start of a 4.5 s power loss on all frontends.
These three runs declared their faults at the planned times, which were within 2.1 s of the actual ones, and within 0.2 s for the gateway.

## One machine

The 32-core machine was shared with other jobs, at a load average of up to 130.

| Commit | Workload | Scale | Seed | Packets | Outcome |
|---|---|---|---|---:|---|
| dbf91b6 | `faults-dense` | 0.03 | 5510923 | 1,373,986 | **Invalid:** generator 31.5 ms late, 4.8% of packets late. No violation. |
| dbf91b6 | `faults-correlated` | 0.02 | 7720341 | 845,094 | **Invalid:** generator 23.3 ms late, 6.7% of packets late. No violation. |
| dbf91b6 | `faults-dense` | 0.03 | 3308817 | 1,340,903 | Passed |
| dbf91b6 | `reference` | 0.02 | 4419026 | 679,797 | Passed; p99 of boot 16, revocation 13, version 172 ms |
| dbf91b6 | `faults-dense` without faults | 0.03 | 6602193 | 1,327,764 | Passed; p99 of boot 22, revocation 20, version 74 ms |
| acbfcff | `faults-dense` | 0.03 | 28104457 | 1,374,336 | **Invalid:** 2.0% of packets late. No violation. |
| acbfcff | `faults-correlated` | 0.02 | 83920174 | 760,383 | Passed |
| acbfcff | `faults` | 0.02 | 47015562 | 879,033 | Passed |
| acbfcff | `reference` | 0.02 | 19558203 | 680,738 | Passed; p99 of boot 36, revocation 16, version 176 ms |
| acbfcff | `faults-dense` without faults | 0.03 | 70263918 | 1,329,032 | Passed; p99 of boot 13, revocation 5, version 66 ms |

## Command line

A one-off script drove `fathom` against five local controllers at dbf91b6 with seed 8812, and at acbfcff with seed 30571. All 35 assertions held
both times. The counts are from the first run.

- Six writers raced with `--expected-version`, and repeated each request ID, while one to five controllers were killed or paused. Of 659 writes, 9 first had an
  unknown outcome. After a kill of all controllers, exactly the 244 saved ones existed.
- Two lagging controllers and one with an old disk, a majority, answered no read and saved no write. The write that all three lacked survived.
- A key rotation with a killed controller lost none of 800 packets.
- Hosts restarted without any controller or frontend forwarded TCP over IPv6 and enforced a deny rule. One gateway was dead too, which cost 2 of the first 30 pings.
- After a restore, a discarded port was unreachable and a restored rule was enforced. Two survivors recovered with the writers' ports intact.

## Blind spots of the checker

Two builds with a check removed from `internal/agent/core/receive.go` ran `faults-dense` at scale 0.02 with seed 1290556. Both failed, narrowly.

| Mutation | Violations |
|---|---|
| The destination ignores the packet's version | 2 of `enforcement` |
| The destination does not hold packets | 1 of `transition`, in the warm-up. `vm_not_started` excused 2,150 losses, against 88 for the other mutant. |

- Any fault of any controller or frontend, even duplication, excuses for 30 s the packets lost to a moved port that its new host has not yet reported.
  Fault workloads are nearly always in that state, so the evidence for lossless moves is the run without faults.
- A gateway fault excuses losses on all gateways for its whole duration. A host that never left a dead gateway would pass.
- Fault workloads disable the latency promises. Their p99 includes the outages: 6 to 10 s for versions, or infinite with over 1% of writes refused.
- The workloads send only UDP.
- `host_unreachable` and `unknown_tenant_state` have no upper limit in the verdict. Neither occurred in these runs.

## Twenty seeds on the final code

At acbfcff, `faults.yaml --scale 0.005` passed 20 of 20 fresh seeds, all valid: 409780682, 150140986, 17831724, 896441376, 828727689, 93510056,
33237929, 640378476, 721709818, 847570163, 183988099, 430326087, 375923283, 599294302, 324587322, 854529257, 463996501, 574799305, 282033074,
112405497.
