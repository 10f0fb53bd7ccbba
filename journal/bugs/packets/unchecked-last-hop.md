# A gateway never checked the last hop of a sparse flow

**Found by** a model testing the packet path. One gateway could not reach a host. A flow of 1 packet/s lost 60 of 60.

**Cause.** A gateway checked its hop only when the source host checked the first one. The source's periodic probes reset its count of unchecked packets.

**Fix.** The gateway checks by itself, with any packet that comes 0.6 s after the last check of that route.

**Test.** `TestFlowOfAnyRateLeavesADeadLastHop`.

**Wrong guesses.** Repairing the source's count would still check only one packet in ten, and that one may be for another host. The first version also checked relayed messages, whose receiver can be a gateway, which never answers.

**Cost.** A gateway receives one short answer for each packet of a flow sparser than 0.6 s. A check adds no datagram from the gateway and is never repeated, so it cannot sustain congestion. Simulators with over 256 hosts use no subpaths, so the fleet figures lack this cost.
