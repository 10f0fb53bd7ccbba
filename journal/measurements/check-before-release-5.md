# The last independent check and gate of feature version 5

A model that wrote none of the code repeated [the check with real guests](check-of-waits-with-real-guests.md), reviewed the changed tests, and ran the gate.

## Faults

At 30fb7a5f; the two runs with a silent zone at b1fa6855. Up to four clusters shared 4 cores of a busy machine, so no latency was judged.
In the silent zone, a leading controller, one or two frontends and a gateway pause together for 5 to 10 s. One of those runs had four agents of release 4.

| Check | Counts | Verdict |
|---|---|---|
| No forbidden packet after `in_force`, and none across tenants | 8 runs, 257 faults, 49 suspensions, 21,619 answers with `in_force`, 388,692 forbidden packets, 16,047 writes. They include panics in shard 0, and an upgrade, rollback and finalization under load. | Held |
| Permitted packets arrive | 226 of 250,676 were lost. All but 4 were sent within 1.5 s of the start of a gateway's pause or cut. Those 4 fell within 0.1 s, 6 s into a detour and 4 s after a third gateway lost its controllers. | Held: a gateway's cut from hosts excuses 1.5 s from a flow's first loss |
| Overload loses no acknowledged write and saves no refused one | 976,455 writes, 270,435 saved, 9 faults | Held |
| Linearizability, reports, and waits with unreachable hosts | 60,759 calls, 11,825 reports, 721 waits, 12 faults | Held |
| Data and backups of the four releases open | | Held |
| A repeat at 9e9ab697: mixed faults, and the silent zone with agents of release 4 | 3,859 answers with `in_force`, 78,829 forbidden packets. 20 permitted ones were lost as a gateway paused. | Held |
| `TestNamesOfALargeTenantDuringChangesAndGatewayRestarts` | 11,286 writes | Passed |
| `TestServicesUnderChangesAndFaults` at b1fa6855, beside the other clusters | About 5,700 exchanges were lost or late, 7 TCP exchanges timed out, and 51 datagrams left a healthy backend. | **Failed** |
| The same soak at 9e9ab697, alone on those cores | One run, both paths | Passed |

That soak judges answer times, so overload is the probable cause of its failure. That is not proven: the second run also has 3ba9b0c0, which keeps packet workers from waiting for the kernel's RTNL lock.

## The gate

563cfc69 against the new build, alternating on 32 AMD EPYC cores. Times are p99 in ms, with the worst 10 s in parentheses. All twelve runs were valid and passed, without a violation.

`reference.yaml --scale 0.1 --duration 30s`, at b1fa6855. The machine was busy in the first run of each build, which decides nothing.

| Figure | Old | New |
|---|---|---|
| Boot | 30.2 (35), 16.0 (17), 16.8 (18) | 22.3 (24), 16.1 (18), 15.2 (17) |
| Revocation | 21.7 (23), 12.5 (13), 12.8 (13) | 17.1 (19), 12.0 (13), 11.7 (13) |
| In force | 327 (373), 277 (333), 275 (278) | 27.2 (30), 17.1 (19), 17.7 (19) |
| Offload | 65 (67), 56 (57), 56 (61) | 66 (70), 56 (57), 56 (66) |
| Version | 174, 163, 163 | 391, 388, 388 |
| Cores of controllers, frontends, gateways, simulators (medians) | 1.76, 1.50, 0.67, 9.7 | 1.82, 1.28, 0.78, 5.5 |
| Their peak memory, GB (medians) | 1.03, 1.58, 0.23, 3.01 | 1.09, 1.67, 0.25, 3.09 |

Two of five controllers, two of six frontends and one of three gateways pause for 20 s, with 12,000 hosts and 600 changes/s, at 31e39bc6:

| Figure | Old | New |
|---|---|---|
| Boot | 148 (416), 61 (214), 65 (201) | 22 (47), 32 (301), 23 (68) |
| Revocation | 243 (420), 16 (24), 18 (30) | 14 (239), 38 (281), 16 (48) |
| In force | Not measured | 702 (830), 939 (1,366), 1,373 (1,930) |
| Cores of controllers, frontends, gateways, simulators (medians) | 2.79, 1.49, 0.72, 6.1 | 2.79, 1.34, 0.73, 3.9 |
| Their peak memory, GB (medians) | 1.22, 1.43, 0.28, 1.90 | 1.34, 1.59, 0.30, 1.98 |

**Worse:** in the reference workload, gateways use 13 to 16% more CPU time and controllers 2%. Servers use 5 to 11% more memory. In the silent zone, the revocations' worst window has a median of 239 against 30, with overlapping ranges,
and one run's waits came within 4% of their promise. `dead-hosts.yaml` was not run.

## Changed tests

| Change | Verdict |
|---|---|
| The collector's headroom, 713e19bf | As strict: the bulk load keeps its rate and its 50%, and two cases are new. A lasting rate gets 7% more headroom, still at most 512 MiB. The window counts samples, so it spans more than 3 s in a starved process, under the same cap. |
| Other tests and workloads from cf444088 to 30fb7a5f | None became looser. The checks of load balancers have [their own review](review-of-the-balancer-checks.md). |
| The replica's size, fdcded29 | The same assertions, with the port count that fills the replica |
| A fenced host's VMs and session, 61df3803 | The same end state. It no longer requires the session to end first, which nothing promises. |

Each known issue in the first two tables has its test or workload. These have neither: a controller's panic in Raft, batching, a wait or a background task; a frontend's panic in its session state;
and the checker's false report after lost TCP segments. The bugs that were seen once have no reliable reproduction.
