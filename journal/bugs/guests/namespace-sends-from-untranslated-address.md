# A namespace sent from an address that is not translated

Found by an independent tester. A namespace lost the outside when its port had a second IPv6 address, or got a new first IPv4 address.

**Cause.** Only the first address of a family is translated. Linux selects the newest IPv6 address, and the oldest IPv4 address of the router's subnet.

**Fix.** If a family has several addresses, the agent's default route has the first as its preferred source. The route then has the protocol 252, so that a source that the guest has set stays the guest's.

Adding the addresses in another order was rejected, because IPv6 also selects by label and common prefix. The first attempt set the source at every configuration. The random test then showed that a flap or a subnet's growth changed the source of a route that the guest had added. The second set it only at the moment at which an address was new. A tester found that this missed a link that was down, and a reordering. The device now records a hash of the address list, whose change also marks the saved routes.

**Tests.** `TestFirstAddressIsTheSourceForTheOutside`, `TestAddressThatArrivesWhileTheLinkIsDownKeepsTheSource` and `TestGuestsOwnSourceStays`. `TestDefaultRouteReturnsWithItsRouter` had recognized the router by the former source, and now names both.

**Cost.** The source for the tenant's other subnets changes too. A namespace that an earlier agent has configured keeps its source until its addresses change. Release 5 takes such a route for the guest's, so it does not replace one that the kernel deletes with its source. A VM selects its source itself.
