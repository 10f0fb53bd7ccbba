# A starved gateway dropped permitted packets

**Found** at 200,000 hosts: 26 packets were lost 25 s into a zone's silence, by hosts that used a surviving gateway whose machine lost 48% of its time. That run kept no history.
One machine shows the same pattern: 3,000 hosts, a paused zone, and a surviving gateway that is stopped for half of the time, in exponentially distributed stalls that the checker is not told of.
The gateway's record of expired packets names the lost ones.

**Cause.** A gateway [drops what has waited for 1 s](paused-gateway-delivers-old-packets.md), because it takes such a pause for a failure after which hosts have left it. A starved gateway has such pauses repeatedly.
Hosts return to it after each one, because a pool that has lost a zone has no capacity to avoid a slow gateway.

**Fix.** A gateway that has had four stalls of 50 ms within 20 s forwards packets that are up to 3 s old. That is already the limit of held and returned packets.
AF_XDP queues and an uplink's queue keep their limit: a packet from the outside names no tenant, and must not outlast an address's quarantine.

**Test.** `TestStarvedWorkerForwardsDatagramsAfterALongStall`. With stalls of up to 2 s from the warm-up on, the run above lost 261 packets before and 1 after (one pair).
That one was still waiting when its source port was deleted, 1.05 s after the send, and was rightly denied.

**Cost.** Those packets are late instead of lost. A long stall among a gateway's first three still drops packets, and so does any stall of over 3 s.

**Rejected.** A limit of 3 s for every pause. About 1% of the round trips of a 10 s window meet a pause of one gateway in three, so a single pause of 2 s would break their promise.
