# A route followed the health check of another route

**Found by** the review of an [earlier fix](choice-of-backends.md). Two routes led to two load balancers with the same backends. When one's check failed on a backend, the flows of both left it.

**Cause.** A routed packet did not name its load balancer, so the backend's host combined the checks of all next hops.

**Fix.** A gateway names the load balancer in the host token, which is unused in a packet that the host has not returned. A direct rule has its ID. This replaces the gateways' scan of the routes and the byte in their health queries.
A returned packet needs its token, so the best check applies to it: the host has accepted it before, and the gateway's marks still apply. A direct packet that fails its check returns as a new one.

Not built: sending the routes' prefixes with each health query, since 10,000 do not fit; and leaving the choice to the gateways' marks, which lag by up to 1 s and would miss the 3 s of a failover.

**Tests.** `TestEachRouteFollowsTheHealthCheckOfItsOwnBalancer`, `TestRoutedPacketFollowsTheCheckOfTheBalancerThatItNames`.

**Cost.** One more field in a direct rule, and a second lookup of that rule for each run of routed packets. Release 5 ignores both. The packets of its gateways and rules get the worst check, as before.
