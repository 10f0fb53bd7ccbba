# A namespace stayed unconfigured after its link was down

**Found by** a model testing the packet path. After a guest had set `eth0` down and up, its IPv6 address and IPv4 default route were gone for good.

**Cause.** The kernel deletes both, and the agent configured only when the port changed.

**Fix.** The alias has the device's count of carrier gains, which the poll of each second compares. That also finds a change that is brief, or falls into a restart of the agent. An interface that is bridged or lacks an IPv4 address of its port is left alone: its guest has taken it over.

**Test.** `TestNamespaceIsConfiguredAgainAfterItsLinkWasDown`.

A model testing the fix saw the default route of a namespace with two ports return on whichever came up first. The alias also records that an interface had none
(`TestDefaultRouteReturnsToItsInterfaceAfterAllLinksWereDown`).

Two more testers found a namespace without a default route: that record was outdated once the other interface had gone, and the first correction took any Ethernet link for that interface.
A flap could also change the source address, since IPv6 addresses returned in the port's order, and a subnet's route behind that of a second interface.

**General fix.** The agent no longer infers anything from other links. It records the interface's layout while it is up, at each configuration and at each notification of a default route,
and restores that: the metric of its default route, and the order and prefix lengths of its IPv6 addresses. Equal subnet routes are sorted by the age of their interfaces.
An interface that had no default route, in a namespace that now has none, gets one with a very high metric, which yields when the first returns.

`TestRandomStepsKeepTheGuestsPathsAndSettings` mixes flaps, restarts, growth, up to three interfaces and the guest's own settings. The earlier code failed 15 of its 16 seeds, and this passed 100.
It refuted a bit for "this interface's subnet route was first", and showed that two interfaces replaced each other's route to a grown subnet. `TestDefaultRouteReturnsToTheInterfaceThatTheGuestChose` covers the notifications.

A model testing that fix found four more cases, now in `link_flap_test.go`: a backup route with the same metric kept the interface's own from returning, the router was not recorded, nor was the order of
an earlier release's addresses, and the route that stands in outranked a default route in another table. A next hop that the guest had removed then returned, as another tester found (`TestRemovedRouterDoesNotReturn`). [A later fix](link-flap-replaces-default-routes.md) covers the guest's own default routes.

**Rejected.** A poll would start a thread per namespace and second. A netlink socket inside a namespace would keep it alive.

**Cost.** About 20 bytes of the alias, and 5 for each of several IPv6 addresses. The notifications need `CAP_NET_BROADCAST`. If a guest changes a default route and sets the link down before the agent has seen
the change, the earlier route returns. After a flap or growth the oldest interface serves a shared subnet, even if it joined that subnet last.
