# Growing a subnet lost packets and deleted a guest's routes

**Found by** a model testing the packet path. Each growth dropped datagrams in both directions, and the guest's static route was gone.

**Cause.** The agent deleted the address before adding it with the new prefix length. The kernel deletes an interface's routes with its last address.

**Fix.** The agent adds first, and sets `promote_secondaries` so that a deletion takes no other address along. Linux cannot hold one IPv6 address with two prefix lengths or change the length, so the loopback interface holds it during its replacement. Where that is down, the address stays and an on-link route covers the larger subnet.

**Test.** `TestGrownSubnetKeepsTheGuestsRoutes`.

**The first fix** always kept the IPv6 prefix length. A model testing it showed that the previous release could not delete such an address after a rollback.

The second fix replaced every such address, and another tester saw guests with several select another source. Those keep their length now (`TestGrownSubnetKeepsTheGuestsSourceAddress`).

**Cost.** The fault after a rollback remains for them, and where the loopback interface is down, until the agent is upgraded again.
