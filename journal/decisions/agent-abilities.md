# Ports that their agent does not support

An agent of release 4 may return after `cluster finalize`. It ignores the fields of a port that it does not know, and acknowledges the port. A public address there was `in_force`, and `trace` said `deliver`, while the agent dropped every packet from the outside.

| Option | Result |
|---|---|
| Refuse the write | The log does not know agents' versions, and an agent can be downgraded or return later. |
| Withhold the port | A running VM would lose its private traffic too. |
| List it as a contained failure | That list has 1,024 elements, and blocks all waits beyond them. |
| **Send the port, and account for it as withheld** | Chosen. The claims, the clearance and the answers to queries then except its tenant by a tested path. |

The condition is one table over the encoded port, in `sessioncodec.FindMissingAbility`. The exception alone keeps the answer right. A claim also names one such port for each tenant, so that the wait ends within 0.5 s with the reason.
A trace compares the agent's version itself, because the frontend may not have the port's change yet.

The exception is per host and tenant, so a wait for another port of that tenant on that host fails too, and the host is told no later version of the tenant. Revocations still take effect there: they reach the gateways and the direct rules.
