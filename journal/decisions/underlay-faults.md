# Naming underlay faults

## Problem

With UDP 6081 blocked at a host, too small an MTU on its uplink, or a mistyped address, `status` was clean and `trace` said `deliver`.
The goal was a name for each within 10 s, at no measurable cost.

## The check

| Option | Why not |
|---|---|
| Report the liveness of gateways, which hosts already track | A gateway answers the probe's source, so a wrong enrolled address passes. Probes are short, so a small MTU passes. An idle host of a large fleet probes less often than every 20 s. |
| Gateways report hosts that do not confirm | It needs traffic, a new report from gateways, and a merge of their opinions. |
| Check only when `trace` or `host get` asks | `status` would have to ask the whole fleet, and the host's log would say nothing. |
| **The host has a gateway relay a datagram of the full MTU to its enrolled address** | Chosen. One datagram covers both directions, the address and the MTU, and gateways of c72763b already relay it. |

Only after a loss does the host send short relays and probes, which tell the three faults apart. They bypass the liveness state: a short probe's
answer would otherwise restore a gateway that loses long packets.

The kernel fragments a datagram above a known path MTU, and the check would pass. So a real agent first asks the kernel for that MTU.

## When a host checks

At first every host checked every 6 s. That cost 0.14 to 0.19 cores for 6,000 idle hosts, and would be 33,000 datagrams a second at 200,000 hosts.
So hosts of a large fleet skipped checks, and a fault took up to 133 s. A failed check sent 25 datagrams, which a dead pool caused on every host.

Now a host checks a new address once, and otherwise when its frontend asks, in a tick or heartbeat that is sent anyway.

| Fault | What shows it | Steady cost |
|---|---|---|
| A host's port, address or MTU | Every 3 s the relay pads a group's ticks to the MTU, and members pad their receipts. A host without that receipt checks. | 1 kB/s per host within its rack; no datagram |
| A route's MTU on the host, which fragments | The host asks its kernel at each padded tick. | A few system calls |
| Between a rack and the gateways | One member checks every 3 s, in rotation. After a new fault, all do. | 1,040 checks/s for 200,000 hosts in racks of 64, by calculation |
| Only the gateways' addresses, at a host that sends | Its probes stay unanswered for 3 s. | None, also during the fault |

| Option | Why not |
|---|---|
| Hosts decide by themselves, when padded ticks stop | A dead pool or a late frontend would make all hosts check. The frontend has one budget: 25 checks/s and a burst of 320. |
| The frontend gives a whole rack the fault of a few members | It names healthy hosts when a rack is partly broken. |
| The frontend pads its own datagrams | Its path need not carry a jumbo MTU. |
| A message on the connection for each request | Tried first. Ticked hosts otherwise get almost none. |

## Numbers

6,000 idle simulated hosts, one frontend and two gateways on 3 cores of a shared machine. Each host's own routine check then comes every 192 s, as in the full fleet.

Separate runs differ by 20%, far more than the cost. So one cluster switched the rounds on and off every 6 s, 30 times:

| Processes | Cores without | Added, with two standard errors | Added by the timer on every host |
|---|---:|---:|---:|
| Gateways | 0.051 | 0.002 ± 0.002 | 0.05 |
| Frontend | 0.157 | 0.000 ± 0.005 | 0 |
| Simulators | 1.331 | 0.009 ± 0.027 | 0.08 |

`workloads/idle-hosts.yaml` passed three times with and three without, alternately. These roles used 0.97 to 1.15 cores with, and 0.99 to 1.15 without.

| Fault, three times each with nftables | Seconds until `status` named every host |
|---|---|
| A host's port, inbound | 4.3 to 6.7 |
| A member's MTU; a relay's | 4.8 to 6.9; 5.8 to 6.0 |
| A mistyped address | 2.0 to 5.5 |
| A rack's port | 7.3 to 7.6 |
| Only the gateways, for a rack; only their long datagrams | 4.7 to 5.4; 5.3 to 6.2 |

The bound is about 8.7 s. Each fault cleared within 1.5 s of its repair. With all gateways cut off, checks rose from 32 to 457 datagrams/s for 10 s, and then stayed at 200.
The 2,660 faults that were listed after 50 s cleared in 25 s.

## What takes longer than 10 s

- An idle host that is cut only from the gateways, and not from its rack. Only a datagram through a gateway can show that, so it waits for its routine check, up to 192 s,
  or for its probes. `trace` and `host get` request a check, so their next call has the result. The same holds for an MTU that is too small only between one host and the gateways.
- Idle hosts beyond the budget, when more than about five racks of one frontend fail together. Each such rack still has a host that is listed.
- Racks of a frontend with over 1,000 groups, which check less often.

With 50% loss at the gateways, about 1% of the hosts were listed at a time, most of them wrongly as `mtu_too_small`.

## Mistakes

- A short request that followed the long one left in the same segmentation offload buffer, which a bridge port with a small MTU passed. The tests filter
  by length and missed that; a bridge between containers showed it. The short one now goes first.
- An idle group of 64 filled its bundle with 63 members. The last one was never verified, and those hosts used up the budget, so a rack's fault took over 25 s to clear.
