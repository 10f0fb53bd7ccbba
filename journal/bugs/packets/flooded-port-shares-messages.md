# A flooded port lost another tenant's packets

**Found by** a model testing the packet path. While one port's queue overflowed on the gateway path, another tenant's light flow to that host lost 2 to 4%, and no counter showed it.

**Cause.** A gateway joined datagrams for different ports of a host into one segmentation offload message. Virtual links deliver such a message whole, and the agent selects a queue by its first datagram.

**Fix.** A message holds the datagrams of one port. Control messages are separate too.

**Test.** `TestMessageHoldsTheDatagramsOfOnePort`.

Receive offload [joins them too](receive-offload-mixes-ports.md).

**Cost.** More messages when the packets of several ports alternate on one source port.
