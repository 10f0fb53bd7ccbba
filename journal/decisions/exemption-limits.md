# Time limits for the checker's exemptions

The checker excused every loss to a VM whose host had not reported its binding, for ever, and every loss on any gateway while one gateway had a
fault. In one run with a silent zone, that hid 14,137 lost packets between healthy hosts. Simulated TCP had no handshake, and a flow with a reverse
flow was always allowed to count as its reply, so a host that forgot a connection's opener passed too.

A fault of one process and an outage of its role now differ: the history states how many processes each role has. Only an outage, or a host's own
fault, lets a host be behind.

A fixed 1.5 s from the start of a gateway fault would be wrong for a gateway that is cut only from hosts. No component can notice that before a
packet is lost, and a sparse flow may send its first packet much later. For such faults the limit starts at the flow's first loss, once per fault.

Random loss and a starved CPU on a gateway are still excused for as long as the fault lasts. The history does not say which gateway a packet used.

Simulated TCP has SYN, ACK and FIN, and no retransmission: a retransmission would hide the losses that the checker counts. A server that sends on
its own is a second flow, which the checker judges after its opener.

## Limits that had become looser

| Limit | Was | Is |
|---|---|---|
| After a fault of all gateways | 2.5 s, and 5 s for ports bound during it | 1 s for both, as at 4feb2a7 |
| A gateway that is cut only from the controllers | The first 1.5 s; with all gateways, every port bound meanwhile | Nothing: the frontends pass on the feed. |
| A moved port's connections | Never judged | Required 1 s after the move, unless its hosts or a server had a fault |

Flows now continue on a moved port's new host. A build that discards a departed port's connections had survived `faults-connections`; it now has 56 violations,
and the unchanged build none (one valid run each). `partitions` and `faults-batches` at scale 0.003, and a run that killed, cut and paused all gateways, had no violation
under the new limits. Those three were invalid, with 2.5 to 4.7% of packets late.

The simulation's bound for leaving a cut path still grows with the network's delay, from the fixed 200 ms of 4feb2a7 to 800 ms at one-way delays of 50 ms. Three relayed round trips cannot take less.

The verdict now limits tenants' round trips to a p99 of 1 s, the promise for a boot, which includes one. Failovers are counted from the start of the measured period, because a new
cluster moved 10 leaders during the warm-up.
