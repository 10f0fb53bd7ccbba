# Hosts did not know a listed gateway that returned during an outage

**Found by** an independent tester, after suspension was deleted. A gateway that had stopped gracefully before the controllers failed, or that was silent while they restarted, was in no host's pool.
When it served again and the other gateways failed, every packet through the gateways was lost. Release 5 does the same.

**Cause.** Frontends built the pools from the controllers' membership, which forgets such a gateway, and which only a controller can change.

**Fix.** A pool ends with every other listed gateway, also one that is starting. Hosts use it only after it has answered a probe. That is safe because a listed gateway decides nothing until it is verified.
A revoked gateway is left out. The first version judged that by the name alone, and the tester showed the same loss for a gateway with a new certificate.
A frontend now notes that the membership has offered the name 3 s or more after the revocation.

**Tests.** `TestCutOffHostsUseAGatewayThatWasStoppedBefore`, `TestPoolEndsWithEveryOtherListedGatewayUnlessItIsRevoked`.

**Cost.** Hosts may probe a stopped gateway's address until its removal, 5 minutes later.
