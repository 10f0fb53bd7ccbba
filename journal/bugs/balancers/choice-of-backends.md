# Load balancers chose backends that could not answer

Found by independent testers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A new backend without a guest stalled the other backends' connections for 1 s, and overflowed the hold queue. | Its host held every packet for the guest, before it could refuse one. | It refuses what the port cannot own, as a host without the port does. | `TestBackendWithoutAGuestHoldsOnlyItsOwnConnections` |
| With 30 new backends beside a healthy one, connections failed until the checks had results. | After 15 refusals, an opening went to its first choice. | It goes to the best backend that is not starting, as other packets did. | `TestOpeningFindsTheHealthyBackendAmongManyStartingOnes` |
| Half of the connections went to a VM that had powered off. | Its TAP device remained, so the port counted as attached. | A TAP device without a carrier has no guest. The agent's poll finds the loss within 1 s, and a frame shows the return. | `TestBalancerAvoidsATAPDeviceWithoutAVM` |
| A route's flows left an appliance when the check of an unrelated virtual IP failed. | A routed packet does not name its load balancer, so the host combined all that could be a next hop. | At first, a gateway's health query said whether a route uses the load balancer. Now [the packet names it](route-follows-another-routes-check.md). | `TestRouteIgnoresTheHealthCheckOfABalancerThatNoRouteUses` |
| A server with one worker and a page of 500 kB was unhealthy, and slow for clients. | A probe stopped reading after 16 KiB, and kept the connection for 2 s. | A closed probe discards 64 KiB more, and then resets the connection. Reading without a limit would let a guest use the agent's CPU. | `TestClosedDialedConnectionDoesNotBlockItsServer` |
| A backend whose private address equaled the public one, in a subnet that overlaps the pool, lost its connections. No internal load balancer got an address. | The port's own address hid the load balancer's. The allocator knew no public addresses. | Such a backend answers as the load balancer, and the search for an address skips the public ones from feature version 6. Another backend could also pose as that port; that is refused. | `TestPublicAddressThatIsAlsoAPortsAddress`, `TestInternalBalancerGetsNoAddressOfAPublicOne` |

**Cost.** A VM that opens its device and sends nothing gets connections up to 2 s later.

**What remains.**

- A backend with the public address as its own gets no connections if it also has a public address, a NAT or a default route. A gateway could not tell its replies from its own packets.
