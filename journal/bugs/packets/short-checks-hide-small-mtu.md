# Short checks kept a route in use that dropped long packets

**Found by** models testing the packet path. A sparse flow lost every full-size packet on its way to one gateway. So did a flow from a gateway, and a direct one for up to 10 s, if
each long packet closely followed a short one.

**Cause.** Whichever packet came first carried the check, and its answer confirmed the route for every length.

**Fix.** On hosts and gateways, a long packet that exceeds the last check carries a new one. That alone is not enough: a route has one check in progress, and in a burst the long packet
comes before the short one's answer. Its length is then remembered, and a padded message makes up for it: a host's after 55 ms, a gateway's with its next check.

Replacing the unanswered check on the gateway was rejected, because the late answer to the short one would end a detour.

**Tests.** `TestLongPacketsLeaveANextHopThatPassesOnlyShortOnes`, `TestLongPacketThatCloselyFollowsShortOnesGetsADetour`.

**Cost.** Traffic of mixed lengths has up to twice as many checks, of which some are padded messages.
