# Runs on real machines

The machines are VMs with a 2 to 3 ms round trip. Their network is a userspace tunnel that uses the VM's own cores and queues 2,000 packets. Some VMs
lose up to half of their CPU time to other guests. Failed runs are listed too.

## Faults

16 machines at MTU 1,500: 5 controllers, 3 frontends, 3 gateways, 4 simulators and the harness. `workloads/faults.yaml` at scale 0.04 for 150 s, with clock
steps of +90 and -120 s, two controllers partitioned, a frontend partitioned one way, a gateway cut from hosts, power loss on all controllers, and a
controller destroyed and replaced by an empty machine.

**Seed 7354852 failed: 10 of 4,266,507 packets were lost,** within 0.3 ms, 2.3 s after two controllers were cut off. A frontend and a gateway had followed
those controllers. They found a live source within 0.4 s, but it was in an election and so looked stale, and the search then waited 2 s for the silent
controllers. Meanwhile the frontend's hosts gave up on it together, and one simulator machine's transmit queue overflowed (505 drops). A search now ends
250 ms after its first offer, and a source that answers beats an equally stale silent one. The same logs showed subscribers switching between equally
stale peers during the power loss, because a 2 s old offer looked fresher than it was.

That seed passed after the fixes. [final-check.md](final-check.md) has it and the later fault runs.

## The full fleet

| Commit | Frontends, simulators | Run | Outcome (p99 in ms: boot, revocation, version, offload) |
|---|---|---|---|
| df94bf5 | 30, 50 | Reference | No figures: the check was too slow to wait for. The initial load caused a [reconnect storm](../decisions/reconnect-storm.md), and gateways sent one liveness answer per light packet. |
| 4bfcd0b | 30, 50 | Reference | **Failed: 6 of 8.4 million packets lost.** 97, 36, 291, over 1,000. |
| | | 50,000/s | Invalid: 924 of 1,200 offload probes were not direct within 1 s, because flow reports queued behind version work. 721, 368, 1,839. |
| | | Three kills | No violation. The killed frontend's hosts took 2.9 s. 301, 192, 416. |
| | | All controllers, then all frontends | No violation; writes in 6.0 s, hosts current in 13.3 s. The latency promises were missed in a window that began 6 s after the second restart. |
| 3a4b575 | 40, 100 | Reference | Passed. 107, 45, 323, 291. One frontend on a slow machine had 2.5% of the hosts and nearly all timeouts; such a frontend now sheds its hosts. |
| | | 50,000/s | **Failed: 153 packets lost,** version 4,734. Frontends fell behind the feed while still sending every version, and 51 of 52 subscribers followed three controllers. |
| dbf91b6 | 46, 110 | Eleven runs | No violation in any; `docs/performance.md` in commit 4feb2a7 has them. |

The 6 lost packets all left one simulator machine within 1 ms. That machine lost 44% of its CPU time, and its device counted 408 transmit drops in the same
5 s: 4,000 hosts shared a queue that held 80 ms of their traffic. Nothing in Fathom was changed for this, since it does not retransmit what the underlay
drops. Later runs put at most 2,000 hosts on a machine, and the 50-machine layout was not run again.

A wrong guess: that the last runs would need the slowest machines left out. Spares were started for that, but all machines were used.
