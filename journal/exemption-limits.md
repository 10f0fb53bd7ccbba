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
