# A flow into a widened route never stayed direct

**Found** by an independent tester, without a fault. A route with an offloaded flow grew from /24 to /16. A second heavy flow, to the new part, changed its path again and again, and all its packets crossed a gateway.

**Cause.** The next hop's host matched a probe with any rule that had the first address of the probe's prefix. Its /24 rule therefore confirmed the /16 path, it never asked for a /16 rule, and it rejected the packets.

**Fix.** A rule answers a path message only if it covers all of the message's prefixes. Otherwise the host asks its frontend for a rule, as for a new flow.
The test then showed a second way: the answer to the narrower rule's probe asked for a confirmation with that rule's prefixes. It now does so only for equal ones.

**Test.** `TestProbeForAWiderPrefixIsNotConfirmedByANarrowerRule`.

**Cost.** While the two hosts hold different prefixes, the wider one uses the gateways.
