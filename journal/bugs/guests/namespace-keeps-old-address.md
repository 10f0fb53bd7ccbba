# A namespace kept its old address after an agent's restart

**Found by** a model testing the packet path. The address changed while the agent was down and had lost its disk, or while the port was unbound. The guest stayed unreachable.

**Cause.** The agent applied the difference between two remembered ports, and took the first port after a start for the applied one.

**Fix.** The device's alias says which addresses were applied. If the port's differ, the agent reads the interface. It marks its own addresses with `IFA_PROTO`. It deletes marked addresses that the port lacks, and those of the saved port, which earlier releases did not mark.

**Test.** `TestAgentWithoutItsDiskReplacesOnlyItsOwnAddresses`.

**Rejected.** Deleting every address that the port lacks would take a virtual address from a guest that is about to claim it. The device's alias has no room for eight addresses.

**Cost.** Before Linux 5.18 the new address arrives, but an old one can stay beside it.

**A later find.** A device of the previous release that was inactive at the upgrade still took its next port for the applied one (`TestInactiveDeviceOfAnEarlierReleaseIsConfigured`). It now gets the new address. Its old ones have no mark and no saved port, so the agent infers them on an interface without any marked address. If the port has a new address,
those are the first IPv4 address and the ones with the attributes that a2b6ac0 set (permanent, with a broadcast address or `nodad`).
Nothing records more. A guest's own address with those attributes is then deleted too, and a further address that the port lost without getting another stays.
The first version also deleted a guest's address of a family that its unchanged port lacked, as a model testing it showed (`TestUnchangedPortOfAnEarlierReleaseKeepsTheGuestsOtherFamily`).

**That inference was a regression,** because a2b6ac0 deleted none of a guest's addresses. An unmarked address is now deleted only if no other can be the one that a2b6ac0 must have added:
it is the interface's only one with those attributes, or the only one of a family that has that release's default route, on a port that does not forward.
Any other candidate stays, with another mark, and stops being a source: an IPv6 address is deprecated, and an IPv4 address's subnet and default routes get copies with the port's address
(`TestUnknownPortDeletesNoAddressOfTheGuest`).

The cost is that an old address can stay until the guest deletes it, and hides its next owner from that guest; and that a guest's own candidate is demoted with it.

A guest that had replaced the agent's address by one with the same attributes still lost it. The only candidate is now deleted only if it is in a subnet of the port, or has that default route
(`TestUnknownPortKeepsTheGuestsOnlyAddressOutsideItsSubnets`). So an address of another subnet stays on an interface without a default route.
The first version kept it on every forwarding port. A model testing that found that a kept address also kept the old route, which then counted as the guest's and did not return after a flap.
On a port that does not forward, that route now follows the port (`TestDefaultRouteOfAnEarlierReleaseFollowsAnUnknownPort`).
What remains cannot be decided, because that guest has exactly the interface of one whose port has changed (`TestKnownIssueUnknownPortDeletesAnAddressThatReplacedTheAgents`).
Deleting nothing was rejected: allocation reuses an address at once, so every guest whose port had changed would be cut from a peer.
