# Receive offload put a port's packets into another port's queue

**Found by** a model testing the packet path, as a suspicion that combined datagrams could cross tenants.

They do not: agents and gateways split a message, and authenticate and judge each datagram. But the kernel selects a port's queue by the first one. With receive offload on a veth underlay, a light tenant lost 2 of 2,005 packets beside a flooded port, and no counter showed it.

**Fix.** Above three quarters of its queue, a port's worker discards the port's own datagrams from batches with combined messages, and delivers the others. Other ports' workers discard that port's datagrams from 60%, so that the flood does not fill their queues either.

**Test.** `TestCombinedMessagesOfAFloodedPortLoseNoPacketOfAnotherTenant` lost 968 of 2,000 packets before. It also checks that each port gets only its own.

**Rejected.** Without `UDP_GRO` every bulk transfer would be read datagram by datagram. The option cannot be turned off only during a flood, because queued messages then lose their segment length. A selector that reads all 64 headers does not fit beside 256 ports.

**The first fix** also discarded a quarter of a burst that had fit into the queue, as a model testing it showed. The queue must now grow between two reads (`TestBurstThatFitsAPortsQueueIsDeliveredWhole`).

**Open.** Behind a slow guest, the other port's packets wait for seconds. Emptying a flooded queue was tried, but a burst that it took for a flood then lost 98% of its packets.

**Cost.** A flood of combined messages that outruns its reader has 24 MiB of queue instead of 32, and reading the excess takes some of the flooded tenant's share of the cores. A packet that was combined with a flood still waits in its queue, and is lost if the flood exceeds what the agent can read.
