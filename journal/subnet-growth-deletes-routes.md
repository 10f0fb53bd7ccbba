# Growing a subnet lost packets and deleted a guest's routes

**Found by** a model testing the packet path. Each growth dropped datagrams in both directions, and the guest's static route was gone.

**Cause.** The agent deleted the address before adding it with the new prefix length. The kernel deletes an interface's routes with its last address.

**Fix.** The agent adds first, and sets `promote_secondaries` so that a deletion takes no other address along. Linux cannot hold one IPv6 address with two prefix lengths or change the length, so that address stays and an on-link route covers the larger subnet.

**Test.** `TestGrownSubnetKeepsTheGuestsRoutes`.

**Rejected.** Parking the IPv6 address on the loopback interface during its replacement fails where that is down.

**Cost.** `ip address` shows the former IPv6 prefix length.
