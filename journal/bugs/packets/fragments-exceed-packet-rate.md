# Fragments that the agent made did not count towards a port's rate limit

**Found by** a model testing the packet path. A guest with a jumbo MTU sent 730 packets/s at a limit of 100.

**Cause.** The limit was applied before the agent split a packet.

**Fix.** The port is charged for the additional fragments and their headers.

**Test.** `TestFragmentsThatTheHostMakesCountTowardsThePacketRate`.

**Cost.** None.
