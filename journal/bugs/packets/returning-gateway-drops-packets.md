# A removed gateway dropped packets just after its return

**Found by** an independent tester. About 30 ms after a removed gateway resumed, the packets of a few milliseconds were dropped as `not_ready`.

**Cause.** Frontends give a gateway to hosts once it is listed and the membership calls it ready. Its verification follows its listing, and the membership still had its readiness from before the pause.

**Fix.** An unverified gateway holds the hosts' packets. It decides them once it is verified, and returns them after 0.1 s, so that the host tries another gateway.

**Rejected.** Announcing the loss of readiness first. The list and the membership reach a frontend from different controllers, so the race would only be narrower.
It would not help hosts that are cut off either, which use a gateway whatever its state. Returning packets at once would lose them if both of a host's gateways return together.

**Tests.** `TestUnverifiedGatewayHoldsAPacketUntilItsVerification`, `TestGatewayThatStaysUnverifiedReturnsAPacketUndecided`.

**Cost.** Such packets are late by up to 0.1 s. The path of a verified gateway is unchanged.
