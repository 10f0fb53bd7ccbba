# What the fault workloads found

Unless a line says otherwise, these runs shared one 32-core machine with other work, at a load average of 50 to 480. That
stresses timeouts, and makes their latencies worthless. [real-machines.md](real-machines.md) has the runs across machines.

| Workload | Runs, each with a fresh seed | Violations | Invalid |
|---|---|---|---|
| `faults.yaml`, scale 0.005 or 0.01, over several commits | 70; the last 21 at commit 94e7f9c | 0 | 12 for a late generator; none of the last 21 |
| `faults-correlated.yaml`, scale 0.005 to 0.02 | 17 | 0 | 3 for a late generator |
| `soak.yaml --scale 0.005` | 1, with 1,367 faults | 0 | No |
| `soak.yaml --scale 0.01 --change-rate 3000` | 1, with 1,444 faults and 5.4 million writes | 0 | Yes: a late generator, and two host rollbacks that a simulator bug, since fixed, prevented |

In the second soak, memory, disk, goroutines and open files levelled off in every role, meaning at most 10% growth between the last two thirds.
Controller memory was closest to that limit: 516, 772 and 837 MB. In the first soak the controller did not level off (80, 115 and 151 MB): its logs
reach their limits only after about 1.5 million writes, and that run made 50,000.

## Bugs in Fathom

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| `flood.yaml`, scale 0.05 | All 15,000 changes/s of one tenant were saved, and small tenants had a version p99 of 12 s. 37 permitted packets were lost. | Nothing slowed admission when replicas lagged. Frontends were 7 to 12 s behind the gateways, so a moved port's new host learned of it after its 1 s hold had expired. | Controllers refuse the busiest tenants while replicas lag ([admission-control.md](../decisions/admission-control.md)). The same run then had no violation, and 1.2 s for small tenants. |
| `overload.yaml`, 150,000 changes/s for 5 s | Hosts were still behind long after the surge: 17,177 missing reports and 193 lost packets. | The same lag; then hosts left the stale frontends, and TLS handshakes took half of a frontend's CPU. | The same, and [reconnect-storm.md](../decisions/reconnect-storm.md). Three later runs had no violation. |
| `soak.yaml` | One packet of 5.5 million was lost, and a rollback failed with "no snapshot". | Simulator: `cut_direct` also dropped the packets of a gateway that rejoined during the fault, and disk snapshots did not survive a restart. | Both fixed in the simulator. |

## Does the workload notice a broken agent?

Random faults found no violation, which proves little unless they can. Each row is one 60 s run of `faults.yaml` at scale 0.005, with one
check removed from the agent's receive path.

| Removed | Result |
|---|---|
| The destination's own rule must permit a direct packet | 5 violations of `enforcement` |
| A packet for a binding not yet learned is held | 2 violations of `autonomy` |
| A stale direct packet is returned, not dropped | **Passed.** Each address reuse was a deletion and a creation, so a denying version was in play. Now a third of them are moves; the same seed then had 2 violations of `transition`. |
| A gateway's decision must be at or above the host's version | **Passed.** It needs a lagging gateway, a denial of an active flow, and a destination that reports before the source, all within milliseconds. This workload does not cover it. |

## Bugs in the harness and the checker

| Symptom | Cause | Replacement |
|---|---|---|
| Tenants went unjudged as `linearizability_timeout`, exactly around controller outages | The search is exponential in the reads that an outage holds. | Versions leave one order worth trying. No timeout, no exemption. A first attempt kept two reads per version, which still allows backtracking. |
| Answers of `WaitForVersion` were not judged | | They are recorded, must name each host that is behind, and bind later packets. |
| `reconnect.yaml` reconnected nobody | A host keeps a silent session until it has a better one, and the session survived the cut. | The workload also restarts every agent, and `catch_up_ms` times the cut. |
| The soak could not show a leak | Faults restarted every process within minutes. | The first process of each role is never restarted, and levels are those of the largest process. |
| Wipes could accumulate to a majority of the controllers | The next fault did not wait for the last recovery. | Only such wipes are omitted. Omitting every fault during a recovery, the first attempt, gave a slow system an easier test. |
| A flood left 1 boot probe of 600 to small tenants | Probes were drawn from all changes. | Floods and surges are not probed. |
| A flood got small tenants' writes refused (83 of 2,561) | All tenants shared one client. | The flooding tenant has its own; none was refused in the next run. |
| A 5 s surge lasted 70 s | Each change in the driver's backlog got a fresh timeout. | A change expires at its due time plus the timeout, as `not_sent` and with infinite latency. |
| A frontend's kill seemed to disconnect hosts for 7 s | The figure included the rebalancing after its return. | It ends at the first complete sample after the worst one. Rebalancing still shows in the figure of the next fault. |
| A slow offload looked like none | The probe ended after 1 s. | It lasts `probes.timeout`, and the report names the cause of each infinite sample. |

Left as it is: light flows start within one second but send every 1.7 s, so the gateway load oscillates by about 40% for the first 10 s. That
makes the run harder, and changing it would break the comparison with the baseline.

## Seed 217436853

`faults.yaml --scale 0.02 --duration 120s --seed 217436853` lost one packet without an exemption at c72763b, and its history was not kept. Its schedule cuts one of three gateways twice while a frontend has a fault. A sparse
flow depends on its frontend to learn of that, and the exemption ends after 1.5 s. On five cores, where every run was invalid, one of four runs of the release lost 21 packets after the second cut, and one of four
runs of a5cdbfa lost one after the first. Short workloads with only those faults, and a build that logged each host's gateways, showed three causes. Which of them took the original packet is unknown.

| Cause | Evidence | State |
|---|---|---|
| The frontend loses a fifth of its packets, so TCP delivers its notice late. | Needs no load: 2 losses at c72763b, and 1 at a5cdbfa in a valid run. | Ticks now name the suspected gateways too. A remainder follows. |
| The host knows of the failure. Then its checks of the working gateways time out, and it falls back to the gateway that answered last, which is the dead one. | Only with too little CPU: 2 of 9 traced packets at c72763b, and all 12 of a later build. | Fixed: a suspected gateway comes last. Ten runs with 7 to 58% of packets late varied too much to show the gain; a unit test does. |
| A starved frontend reaches the host after 1.6 to 1.9 s, although its suspicion began within 0.65 s. | The other 7 of those 9, and none of the 12 | Not seen again |

`workloads/lossy-frontend.yaml` has the first cause with 30% loss. Before it had TCP flows and allow lists, in three alternating pairs of valid runs with seed 1, the ticks reduced its losses beyond the exemption from 4, 1 and 3 to 0, 1 and 1.

### The remainder

[sparse-loss-beside-silent-frontend.md](../bugs/sessions/sparse-loss-beside-silent-frontend.md) has its later fix.

A build that logged every host's ticks, pools, silences and packets showed the following in the hosts that used the dead gateway longest. Its two runs shared five cores and were invalid,
so they show mechanisms, not their frequency.

1. A host gets no tick for up to 2.3 s, and no pool. After three missed receipts a frontend sends only every eighth tick, and a suspicion lasts 1 s.
2. The host notices the silence, but does not check its gateways. `advanceCheck` works once per check interval, here 22 to 46 s, and the lossy frontend had caused a silence before the gateway failed.
3. Its sparse packets carry no request for confirmation, because `currentUntil` lasts for the heartbeat's timeout after any tick. One host sent six packets to the dead gateway in 3.3 s without a timeout.

Ending `currentUntil` in `HandleFrontendSilence` removes the third: a unit test then loses 1 packet instead of 4. **It does not end the violations**, and these runs are too few to show a gain.
It cannot save a host's first packet to the dead gateway. Not tried: sending a sparse packet through both active gateways while the frontend is silent.

| Build | Workload | Seeds | Violations |
|---|---|---|---|
| 41b7b68 | `lossy-frontend` | 859384692, 938396811, 45997838 | 0 |
| With the log | The same | 931030652 | 137 of `autonomy`; invalid, 29% of packets late |
| With the log | The same with 45% loss | 916324084 | 19 of `autonomy`; invalid, 32% late |
| Silence ends `currentUntil` | `lossy-frontend` | 439641926, 764613931, 771464415, 452320895 | 0 |
| The same | The same | 586986908 | **1 of `autonomy` in a valid run**, 1.65 s after the cut; not traced |
| The same | `faults --scale 0.02 --duration 120s` | 217436853 | 73 of `autonomy` and 6 of `transition`, from 87.5 s, and missed latencies; invalid, 17% late; not traced |

## A revocation that timed out

Each of two full-size runs without faults had one, without a violation, and their histories were not kept. **Their cause stays unknown.** The plan cannot be it: a probe's rule has the first priority and a port of its own, and is
deleted only after the probe has ended. Without a violation, either neither host reported the version for 2.4 s, or a packet was that long in transit. The report now prints the times that tell these apart, and overloaded
fleets showed both: flows that stayed direct although the write returned in 13 ms, and deliveries 1 to 11 s after their send. Both were the product's or its network's, not the probe's.

## A failure of the corrupt disk's test

`TestControllerReturnsWithADamagedDisk/corrupt` failed in two concurrent runs, in the same second: the machine's disk was full, and the simulators could not write their histories. It then passed 45 runs, three at a time on
five cores, and 8 under the race detector, five of them beside a benchmark.

## The underlay's share

Counting Fathom's datagrams for each pair of machines was not built. In the daemons it costs a lookup per datagram. A kernel filter needs root on every machine, and counts a segmented
batch as one packet. Plain UDP echoes, 50 a second from each machine, show a machine that loses a few percent for seconds, but not a single lost packet.
