# A namespace stayed unconfigured after its link was down

**Found by** a model testing the packet path. After a guest had set `eth0` down and up, its IPv6 address and IPv4 default route were gone for good.

**Cause.** The kernel deletes both, and the agent configured only when the port changed.

**Fix.** The alias has the device's count of carrier gains, which the poll of each second compares. That also finds a change that is brief, or falls into a restart of the agent. An interface that is bridged or lacks an IPv4 address of its port is left alone: its guest has taken it over.

**Test.** `TestNamespaceIsConfiguredAgainAfterItsLinkWasDown`.

A model testing the fix saw the default route of a namespace with two ports return on whichever came up first. The alias also records that an interface had none
(`TestDefaultRouteReturnsToItsInterfaceAfterAllLinksWereDown`).

**Cost.** 7 to 16 bytes of the alias.
