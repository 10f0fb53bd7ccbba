# A gateway that restarted without a controller made no detour

**Found** by a model testing the packet path. The controllers were down, a gateway restarted from its peers, and its path to one host then failed. 6 or 7 of 16 flows
lost every packet for the whole 15 s. a2b6ac0 does the same.

**Cause.** A gateway took its peers only from a controller's membership. Without peers it also passed on no packet of a newer version, and returned none to its sender.

**Fix.** The first frame between members, which already named the controllers, also names the last known gateways. A gateway uses the first such list until a controller
sends a membership. Frontends do not use it, because it would replace their hosts' pools with an older one.

`--peers` was rejected as the source, because it may name only frontends, or gateways that have been replaced.

**Test.** `TestGatewayThatStartsWithoutAControllerKnowsItsPeers`. On processes, no flow lost a packet later than 3 s after the cut.

**Cost.** One list of gateways in each link between members. A member of a2b6ac0 ignores the list and relays none.
