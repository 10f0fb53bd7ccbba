# Connections stalled after a move between hosts without a direct path

**Found by** a model testing the packet path. The moved server's segments were dropped by the firewall, without end.

**Cause.** The old host sent connection records only directly.

**Fix.** Every other repetition goes through the next gateway in turn, as a relayed message, and is acknowledged on the same route. Gateways of the previous release relay it unchanged.

**Test.** `TestHandoffTakesAGatewayWithoutADirectPath`.

**The first fix** used the gateway that had answered the last query. A model testing it showed that an even pool then relayed through only half of its gateways.

**Cost.** An agent of the previous release ignores the relayed repetitions, and may count them as malformed.
