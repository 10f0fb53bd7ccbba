# A link flap replaced a guest's default routes by other ones

**Found by** models testing the restoration after a flap. An IPv6 route through an appliance returned through the virtual router, a route lost its `src`, `mtu` or `onlink`, and a second default route did not return.
Linux, and so a2b6ac0, restores no route at all, but neither does it put another in its place.

**Cause.** The agent recorded a metric and an IPv4 next hop, and built a new route from them, whoever had added the old one. Multipath routes, routes without a next hop and those of a routing daemon also became routes through the virtual router.

**Fix.** A route is the agent's only if it has a virtual router as its next hop and no other attribute than a metric. That one follows the port. The agent keeps the kernel's own message for each other default route
of the interface, and sends it back. If the kernel refuses it, the agent adds nothing, also in later flaps, until the namespace has a default route again or `port attach` is repeated. A route that expires or belongs to a daemon
is not sent back, because nothing would withdraw it. The alias has the first route of each family if that is only a next hop and a metric, and otherwise a bit that says that the route was the guest's.

The restored default route also had an inherited address as its source, because the copy with the port's address was made before the route returned.

A model testing the fix found two regressions. In a namespace that a2b6ac0 had configured, the advertised IPv6 route has the metric of the others, and returned as a permanent next hop of a multipath route. Advertised
routes are no longer saved, and no IPv6 route returns beside another interface's with its metric (`TestAdvertisedRouteIsNotRestored`). A restarted agent did not read the routes of an inactive namespace
(`TestRestartedAgentReadsTheRoutesOfAnInactiveNamespace`).

**Rejected.** Restoring only the agent's route is simpler, but the advertised IPv6 route returns by itself and would bypass every appliance. Routes of other tables or to other destinations are not restored:
a script that adds them after `ip link set up` would fail whenever the agent came first.

**Tests.** `TestDefaultRoutesReturnUnchanged`, `TestNextHopsReturnAfterAFlapDuringARestart`, `TestNoRouteReplacesOneThatCannotReturn`, `TestOnlyTheAgentsRoutesFollowAPortThatChangesWhileItsLinkIsDown`, `TestInheritedAddressIsNoSourceAfterAFlap`.

**Cost.** A guest whose route cannot return has no IPv4 default route after a flap, as with a2b6ac0. About 200 bytes of memory for each default route.

**Open.** The messages are in memory, because the alias has 255 bytes, which with a container runtime's path leaves no room for a guest's next hop either (`TestKnownIssueRouteWithAttributesIsLostInAFlapDuringARestart`). The agent reads the routes some milliseconds after a notification, so a
route that is replaced just before the link goes down returns as it was (`TestKnownIssueRouteThatChangesRightBeforeAFlapReturnsAsItWas`).

The same tester found three older bugs, for which no fix was tried:

- An upgrade configures no namespace whose port is unchanged, so its advertised routes keep metric 1,024. One of a second interface then keeps the first's route from returning
  (`TestKnownIssueAdvertisedRouteOfAnEarlierReleaseDisplacesAFlappedInterface`). Demoting them at the upgrade should fix it.
- For the same reason, a growth that a2b6ac0 saved and did not apply stays unapplied. After a flap the old prefix length counts as the guest's own configuration (`TestKnownIssueGrowthThatAnEarlierReleaseMissedIsNotApplied`).
- An interface adds a standby route only when it is configured, not when another's port loses its family (`TestKnownIssueSecondInterfaceDoesNotTakeOverALostDefaultRoute`).
