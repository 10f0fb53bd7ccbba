# A flow through a NAT admitted denied packets for the public address

**Found by** an independent tester. A port with a NAT streamed UDP to an outside subscriber, and lost its public address for 0.3 s. After that, an ingress deny rule stopped none of the subscriber's packets to that address.

**Cause.** Without the address, the guest's next datagram opened a flow through the NAT. Entries are keyed by private address, so packets for the public address found the same entry, and passed as its replies.

**Fix.** The host drops a conditional packet for a public address if the port has opened its connection through its current NAT block. Packets that the rules permit by themselves are unaffected.
Testing only for a NAT port was rejected: an entry keeps that after the port has lost its NAT, when the guest sends from the public address.

**Test.** `TestFlowThroughANATAdmitsNoReplyToThePublicAddress`.

**Cost.** One more lookup for a conditional packet to a public address, only on a port that has also used a NAT.
