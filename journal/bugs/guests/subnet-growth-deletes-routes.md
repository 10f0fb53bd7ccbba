# Growing a subnet lost packets and deleted a guest's routes

**Found by** a model testing the packet path. Each growth dropped datagrams in both directions, and the guest's static route was gone.

**Cause.** The agent deleted the address before adding it with the new prefix length. The kernel deletes an interface's routes with its last address.

**Fix.** The agent adds first, and sets `promote_secondaries` so that a deletion takes no other address along. Linux cannot hold one IPv6 address with two prefix lengths or change the length, so the loopback interface holds it during its replacement. That works while it is down, contrary to a first guess. Where it has IPv6 disabled, the address stays and an on-link route covers the larger subnet.

**Test.** `TestGrownSubnetKeepsTheGuestsRoutes`.

**The first fix** always kept the IPv6 prefix length. A model testing it showed that the previous release could not delete such an address after a rollback.

The second fix replaced every such address, and another tester saw guests with several select another source. Those keep their length now (`TestGrownSubnetKeepsTheGuestsSourceAddress`).

A model reviewing the code found that a loopback interface without IPv6 made every configuration fail, and that an agent killed during the replacement left the address there.
The next configuration deletes it (`TestIPv6SubnetGrowsWhateverTheLoopbackInterfaceHas`, `TestInterruptedChangeOfAPrefixLengthIsCompleted`).

A stream of 10,000 packets/s then still lost 4 in 71 growths: the wait for an address's local route accepted that of the other interface, which was about to be deleted
(`TestWaitForALocalRouteIgnoresOtherInterfaces`).

**Open.** The fault after a rollback remains for addresses that keep their length, until the agent is upgraded again (`TestKnownIssueOneOfSeveralIPv6AddressesKeepsItsPrefixLength`).

It has no fix that keeps the other promises. The released agent deletes by address and length, so the length itself would have to change.
Linux ignores a new length in a replacement and refuses a second copy, so the address must leave the interface and return.

- While it is away, Linux prefers any other address of the interface as the source. A guest's own is then dropped as spoofed, so each growth would lose packets, also without a rollback.
- It returns as the newest address, which wins ties. Restoring the order needs the deletion of every newer address, and those may be the guest's.

Deprecating the other addresses meanwhile only changes which destinations get a wrong source. Replacing the address when the agent stops would hide the loss, but not the new order.
After a rollback, `ip address delete` in the namespace removes the old address.
