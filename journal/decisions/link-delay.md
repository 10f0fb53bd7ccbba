# Traffic does not grow with a link's delay

One stall of 1 s left a link that was 45% used congested for good, because checks, probes and dials grew with its delay.

A peer is now blamed for a missing answer only after another peer has answered a later request. Until then a host sends only
a few probes to gateways, and a frontend asks only a few members of a group on their connections.
