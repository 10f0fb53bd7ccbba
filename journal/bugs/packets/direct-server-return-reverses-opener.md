# Direct server return reversed the opener of a UDP flow

**Found by** a model testing the packet path. A backend that refuses clients answered for its load balancer's address. After an egress deny of the client, 30 of 30 requests still arrived.

**Cause.** The gateway marked the client's opening as denied by the rules towards the answering port, although the address leads to another. The backend became the opener, and requests passed as replies.

**Fix.** The mark needs a denial towards the port to which the address leads, by a route or as its own.

**Test.** `TestDirectServerReturnKeepsItsOpener`.

**Cost.** One more lookup for such a packet. A gateway of a2b6ac0 keeps the bug.
