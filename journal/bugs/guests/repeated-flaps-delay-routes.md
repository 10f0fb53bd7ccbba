# Repeated link flaps delayed a namespace's routes by 10 s

**Found by** a model testing real guests. After three flaps in quick succession, 4 and 10 of 32 namespaces had no default route for over 8 s.

**Cause.** The agent adds an IPv6 address, and waits for the kernel to add its local route. If the link went down in between, the kernel deleted the address.
The wait then ran to its limit, and the device's next update waited for it.

**Fix.** The wait ends when the interface no longer has the address.

**Tests.** `TestWaitForALocalRouteEndsWhenAFlapDeletesTheAddress`. `TestWaitForALocalRouteIgnoresOtherInterfaces` waited for an absent address, and now waits for a tentative one.
A first version used an address without duplicate address detection, which has its route even while the link is down.

**Cost.** One listing of addresses for each poll that finds no route.
