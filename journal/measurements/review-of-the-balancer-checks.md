# A review of the checks of load balancers

The authors of load balancers relaxed the benchmark's checker and the simulation's oracle after failing runs. A second reader compared each excuse with the guarantees at 960d06f6.
They excused more than the guarantees allow, and hid bugs. This page has the checker; [the packet path](../decisions/load-balancers.md) has the oracle.

## The excuses

The checker compared consecutive requests, and each exception to that was too wide. It now follows the set of pins that the client's host can have (`pins.go`): an answer adds one only if the flow could leave
its backend, and a request removes those that do not explain its receiver. Each row has a forged history that the earlier checker accepted.

| What passed | Now |
|---|---|
| A UDP flow changed to any recently failed host, as after a late answer. | Only the backend that it leaves can justify a change. |
| It changed on its second request, or twice within 1 s. | It is bound from each first answer. The product no longer needs that second. |
| It changed after any fault of its backend's host, or a crash of its client's agent. | Only a fault of the data plane, failed checks, or the client's lost disk count. |
| A removal before the opening, or that of the new backend, excused changes and losses. | Only a removal after the versions that both hosts had reported at the answered request counts. |
| After tied answers, TCP changed at any time. | The next request decides the tie. |
| A port that was added to a failed host got 3 s more. | Only a flow that follows its moved backend does. |
| Any partition of a gateway excused outbound losses. | Only one from the other gateways does. |
| Faults of all gateways' feeds excused any DNS failure. | Each gateway must be unreachable, or behind the host. That also ends a false report, for one of each. |
| A change up to 1 s after a packet's send excused its other mapping. | The change must precede its arrival. That also ends a false report, for a packet that was held for 4 s. |

One exemption is new: a public TCP segment can be lost at another backend's host in the first 3 s of that host's failure, because it has no pin.

## What the stricter checker found

All runs were unscaled, on 3 cores of a shared machine. `load-balancers-public` is new.

| Workload | Bug, now fixed |
|---|---|
| `load-balancers-faults`: 10 violations in a history that had passed | A resumed host's late answers took UDP flows. A new backend on a dead host lost 0.8 s of openings. |
| `load-balancers-public`: 47 | A search for a flow's backend ended at one that denied it. A public connection was reset while its host was paused. Segments were lost at a new backend on a dead host. |
| The same, after those fixes: 6 | A denying backend that had moved to a dead host dropped openings for 0.8 s. |
| `public-addresses-faults`: 1, which the earlier checker reports too | An agent's restart made a late handoff look timely, so a UDP flow returned to its former NAT port. |

After the fixes, these runs had no violation:

| Workload | Runs | Other verdicts |
|---|---:|---|
| `load-balancers` | 1 | |
| `load-balancers-faults` | 2 | One missed the round trip, with a p99 of 1,010 ms: a [known issue](../../README.md#known-issues). |
| `load-balancers-public` | 2, and 1 with random kills and pauses | |
| `public-addresses-faults` | 1 | Invalid: 2.7% of the packets were sent late. |
| `public-addresses-stale`, `public-addresses-stalls` | 1 each, and 1 with the current gateway cut from the hosts | |

## Three other tests

| Test | Outcome |
|---|---|
| `stalls_test.go` allowed one or two rounds of evacuation in a second. | Exactly one is wrong, because the interval now shrinks with the square of the stalls. The test requires each round's size and that interval. |
| `quorum_loss_test.go` waited for the names of ports between restarts. | Readiness includes them, so it waits only at the end. It passed 10 of 10 runs. |
| `cold-start.yaml` had no burst from 40 to 70 s, and no deletions. | It has the whole burst again, and a second one. At scale 0.002 it had no violation and no refusal, in a run that late packets made invalid. `region-cold-start.yaml` keeps the gap: at scale 1 the deletions exceed the write quota. |

## What remains

- The simulated TCP has no sequence numbers, so a public connection may alternate among the backends that got its SYNs.
- The backends of a route answer in place of the destination, so no workload shows that both directions take the same next hop. Clients do not move.
- A host that loses TCP segments can still cause a false report of a late removal. An update has no send time, and the host's socket shows only the losses of its own direction.
  The remaining evidence is the frontend's own verdict, which the checker must not trust.
