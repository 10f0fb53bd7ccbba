# Held packets reached other backends seconds late

**Found by** `load-balancers-faults.yaml`, whose round trip missed its promise. A variant with four times as many moves also showed a UDP flow that left a healthy backend.

**Cause.** A backend moved to a host without a session, which held its packets and returned them after 1 s, and then every 4 s. If the backend had been removed meanwhile, a gateway balanced them anew, up to 5 s late, although their flows had moved long before.
In the variant, the flow's new backend had just moved too. Its host refused the late datagram at once, because that had been held before. The gateway took the refusal for a failure, and released the pin.

**Fix.** A pinned packet that a host has held in vain goes to its own backend or is dropped as `no_backend`. The refusal of a held packet releases no pin.

**Tests.** `TestOverduePacketReachesOnlyItsOwnBackend`, `TestGatewayReleasesThePinOfAFlowThatLeavesItsBackend`. The benchmark no longer excludes the late segments of an internal connection whose backend was removed.

**Cost.** Those packets are lost instead of late, under the existing exemption of a host that has not learned its port. For 5 s after a backend's move, its failure releases pins only through the gateways' marks, up to 1 s later.

**What remains.** A port that moves to such a host and then to another gets its held packets late, whether or not it is a backend. The alternative would be to lose them. The benchmark counts them in the round trip, and the variant can miss the promise that way.
