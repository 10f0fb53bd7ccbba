# Receive offload put a port's packets into another port's queue

**Found by** a model testing the packet path, as a suspicion that combined datagrams could cross tenants.

They do not: agents and gateways split a message, and authenticate and judge each datagram. But the kernel selects a port's queue by the first one. With receive offload on a veth underlay, a light tenant lost 2 of 2,005 packets beside a flooded port, and no counter showed it.

**First fix.** Above three quarters of its queue, a port's worker discards the port's own datagrams from batches with combined messages, and delivers the others. Other ports' workers discard that port's datagrams from 60%, so that the flood does not fill their queues either.

**Test.** `TestCombinedMessagesOfAFloodedPortLoseNoPacketOfAnotherTenant` lost 968 of 2,000 packets before. It also checks that each port gets only its own.

**Rejected.** Without `UDP_GRO` every bulk transfer would be read datagram by datagram. The option cannot be turned off only during a flood, because queued messages then lose their segment length. A selector that reads all 64 headers does not fit beside 256 ports.

**Its first version** also discarded a quarter of a burst that had fit into the queue, as a model testing it showed. The queue must now grow between two reads (`TestBurstThatFitsAPortsQueueIsDeliveredWhole`).

**It was not enough.** Behind a slow guest, the other port's packets waited for seconds. Emptying a flooded queue was tried, but a burst that it took for a flood then lost 98% of its packets.

**Second fix.** The guess at a flood is gone. Each port has a backlog in the agent, as large as its socket's queue. A worker copies other ports' datagrams to their backlogs, and never delivers them.
While a port receives combined messages, another goroutine moves its socket's content to the backlogs whenever that exceeds 10 ms of the port's reading. The worker does so from 40% of the queue.
A full backlog drops only its own port's datagrams, and counts each.

`TestBlockedGuestDelaysNoPacketThatIsCombinedWithItsOwn` shows it with a guest that never returns. On real processes with 100,000 packets/s for a slow guest, the light tenant lost none of 20,000 in each of three runs.

**Cost.** One copy of each datagram that is combined with another port's or waits for over 10 ms, up to 32 MiB per flooded port, and up to one core per host outside the tenants' shares. In two pairs of `BenchmarkIperf` on 4 cores of a busy machine,
four direct streams fell from 8.1 and 8.2 to 7.1 and 7.4 Gbit/s. One stream had 7.9 and 6.9 before, and 6.8 and 7.5 after.
Combined packets are still lost with a flood that exceeds what that core can read. Ports beyond a host's first 256 have no backlog, so a slow one still delays others.
