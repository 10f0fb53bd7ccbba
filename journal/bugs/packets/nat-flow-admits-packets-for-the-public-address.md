# A flow through a NAT admitted denied packets for the public address

**Found by** an independent tester. A port with a NAT streamed UDP to an outside subscriber, and lost its public address for 0.3 s. After that, an ingress deny rule stopped none of the subscriber's packets to that address.

**Cause.** Without the address, the guest's next datagram opened a flow through the NAT. Entries are keyed by private address, so packets for the public address found the same entry, and passed as its replies.

**Fix.** The host drops a conditional packet for a public address if the port has opened its connection through a NAT. Packets that the rules permit by themselves are unaffected.
The first version tested for the port's current block, and the tester resumed the flow by removing the NAT. An entry now counts as a NAT's until the guest sends a packet of it without one.

**Test.** `TestFlowThroughANATAdmitsNoReplyToThePublicAddress`.

**Cost.** One more lookup for each run of packets without a NAT port, only on a port that has also used a NAT. If a port exchanges its NAT for a public address,
the reply to a request that its host sent just before it learned that is dropped.
