# Connections whose entries are late or lost

Six known issues had one cause: an entry was the only record of something, and a host without it guessed. Each had a timeout, mostly 500 ms, after which the guess stood.

No timeout is right, because a stalled former host and a dead one look the same. So the host now asks whoever else knows.

| What the entry knew | Who else knows | Fix |
|---|---|---|
| A backend's translation | The client's host | [It sends the entry](../bugs/packets/backend-without-its-translation.md) |
| A client's pin | The backend's host | [It is asked even if it denies the flow](../bugs/packets/moved-client-leaves-denying-backend.md) |
| A NAT port | The server, and a hash | [The host follows both](../bugs/packets/nat-port-without-its-entry.md) |
| The opener of a flow with the outside | Nobody, but an uplink knows whether it matters | [It marks the flow](../bugs/packets/revoked-flow-before-late-handoff.md) |

## The opener of a flow with the outside

| Option | Consequence |
|---|---|
| A frontend says that the port has a former host, which is not fenced, and the new host waits for that | A scheduler moves ports from a dead host before any fence. Their guests' DNS and NTP would get no replies for minutes. It also needs the former host in each stored port. Not built. |
| Wait only if a packet of the outside has preceded the guest's first | It misses every flow in which the guest is faster. Not built. |
| The former host reports such flows in advance | A message per flow, and a place for it that survives a frontend. Not built. |
| **An uplink remembers the directions that a flow has had** | Chosen. A router sends a flow to one uplink, wherever the port is. A new flow, and one that no change has touched, never waits. |

The directions alone also marked permitted flows, so the uplink now [asks for the opener of a long flow](../bugs/packets/permitted-flow-waits-for-a-dead-host.md). That is the third option, but without a message for short flows, and with the uplink as its storage.

This is the first state of a flow in a gateway. It grants nothing, so its loss only restores the earlier behavior. A record has 8 bytes, and the least recently used of 8 in a cache line is replaced. A flow that sends every 25 s
therefore keeps its record below about 40,000 new flows per second at its uplink. SYNs and the packets for a NAT or a load balancer make none.
