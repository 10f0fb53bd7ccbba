# Offload time, memory and gateway CPU against release 4

[The gate](../measurements/gate-of-registrars-and-services.md) had three figures that were worse than at 563cfc69. All runs here are `reference.yaml --scale 0.1 --duration 30s`, unless they name the silent zone,
alternating on 32 EPYC cores. Times are ms. Runs in which the virtual CPUs waited for over 40 s are left out, and listed at the end.

## Offload

A probe sends every 5 ms, and its ninth packet, at 40, causes the report. So the figure is 45 or 50 or 55 plus a delivery, and 1 ms more of setup can add 5.
Temporary log lines in the agents timed each step of about 1,800 offloads. Each column is one run, with p50 and p99.

| Step | 563cfc69 | Before, 6 processors per simulator | With the early answer, 6 processors | The same, adaptive processors (the default) |
|---|---|---|---|---|
| The source's report to its rule | 0.5, 3.2 | 1.0, 4.0 | 0.9, 5.2 | 1.0, 5.4 |
| Its probe to the peer | 0.7, 2.1 | 0.7, 2.1 | 0.7, 2.1 | 0.8, 2.8 |
| The peer's report to its rule | 0.5, 3.4 | 0.9, 4.4 | 0.9, 4.1 | 1.0, 4.4 |
| That rule to the source's confirmation | 2.6, 5.0 | 2.5, 5.0 | **0.8, 2.1** | 0.9, 2.9 |
| All steps | 4.9, 9.6 | 5.7, 11.2 | 3.8, 9.8 | 4.2, 12.8 |
| `offload_ms` | 47.7, 53.6 | 50.4, 56.8 | 46.0, 52.8 | 46.4, 57.0 |
| Simulators' cores | 10.1 | 7.3 | 7.0 | 6.5 |

The two registrations cost 0.9 together, which moved the median to the next packet. The longest step was elsewhere: the peer's host discarded the probe that had requested its rule, and then opened a new exchange of three datagrams.

| Option | Assessment |
|---|---|
| **Keep that probe for 100 ms, and answer it when the rule arrives** | Chosen. It saves one round trip between the hosts. To the source it is a delayed answer, so the protocol and the waits are unchanged. |
| Send the source a rule without permissions during its registration | It hides one registration, and costs a second update and fsync per offload. Not built. |
| Let the packet that fills the meter make the peer report too | Both registrations would overlap. But the header has no free flag, and the peer would get rules for flows that the source's frontend refuses. Not built. |
| Six fixed processors per simulator, as in release 4 | The p99 is then below release 4's, in one run. The simulators need 0.5 more cores, and miss their own figure. Not kept. |

The rest of the tail is probably that of simulators with two processors. One run of each variant does not prove that.

## Memory

The live heaps of both releases differ by a few MB. The resident difference had four causes.

| Cause | Size | Change |
|---|---|---|
| Each connection's goroutine had a stack of 8 KiB instead of 4. Some frames had grown by 130 bytes in all, beneath a TLS write. | 71 MB of stacks per frontend instead of 40 | The handler is selected in the handshake's goroutine, which removes two copies of the TLS state from the lasting frame. Stacks are 36 MB. A test measures them. |
| The [collector's headroom](controller-memory.md) extrapolated the peak of one 200 ms sample to 3 s. A load, or the backlog of a resumed process, thus got 15 times its size. | With the next row: 100 MB of all controllers, and 200 with the silent zone | It is the sum of the last 3 s. A lasting rate gets the same headroom as before. |
| Each shard kept the undo log of its largest transaction. | 2 to 3 MB per process, by the profile | The shards share a pool. Not measured alone. |
| The binary has gVisor's TCP stack and a DNS library. | 6 to 8 MB per process, which the processes of a machine share | None |

## Results

| Build | Offload p50 | Offload p99 | Peak MB: controllers | Frontends | Gateways | Gateways' cores |
|---|---|---|---|---|---|---|
| 563cfc69, six runs | 47.1 to 47.9 | 53.6 to 56.9 | 1,006 to 1,040 | 1,562 to 1,583 | 226 to 231 | 0.66 to 0.73 |
| Before, one run | 50.3 | 61.9 | 1,133 | 1,920 | 270 | 0.80 |
| After, three runs | 46.3 | 56.2, 56.5, 60.1 | 1,055 to 1,109 | 1,684 to 1,689 | 251 to 254 | 0.75 to 0.85 |
| Silent zone: 563cfc69, two runs | | | 1,212 to 1,229 | 1,405 to 1,408 | 281 | 0.70 to 0.71 |
| Before, one run | | | 1,487 | 1,832 | 322 | 0.71 |
| After, one run | | | 1,283 | 1,615 | 309 | 0.77 |

"After" also has the other changes of that day, such as the index of names on demand. On the busy machine, the offload p99 was 61.5 and 64.7 with 563cfc69, 66.7 before, and 61.0 and 73.3 after.

**Still worse:** the offload p99 by about 2, memory by 5% (controllers), 7% (frontends; 15% with the silent zone) and 10% (gateways), and the gateways' CPU time by about 10%.
The binary is half of the gateways' memory difference. Their workers are busy for the same time, 8.7 s against 8.5 in one pair. The profiles show no single cause outside them:
applying changes, writes to the links and the witness file each take a little more. Gateways also spend slightly longer with several processors, up to 2.5 s of 30 against up to 1.5.
