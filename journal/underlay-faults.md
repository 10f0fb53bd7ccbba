# Naming underlay faults

## Problem

With UDP 6081 blocked at a host, too small an MTU on its uplink, or a mistyped address, `status` was clean and `trace` said `deliver`.
The goal was a name for each within 10 s, at no measurable cost.

## Options

| Option | Why not |
|---|---|
| Report the liveness of gateways, which hosts already track | A gateway answers the probe's source, so a wrong enrolled address passes. Probes are short, so a small MTU passes. An idle host of a large fleet probes less often than every 20 s. |
| Gateways report hosts that do not confirm | It needs traffic, a new report from gateways, and a merge of their opinions. |
| Check only when `trace` or `host get` asks | `status` would have to ask the whole fleet, and the host's log would say nothing. |
| **The host has a gateway relay a datagram of the full MTU to its enrolled address** | Chosen. One datagram covers both directions, the address and the MTU, and gateways of c72763b already relay it. |

Only after a loss does the host send short relays and probes, which tell the three faults apart. They bypass the liveness state: a short probe's
answer would otherwise restore a gateway that loses long packets.

The kernel fragments a datagram above a known path MTU, and the check would pass. So a real agent first asks the kernel for that MTU.

## Numbers

With real agents, the four faults of `TestUnderlayFaultsHaveAName` appeared after 4.5 to 8.0 s. The bound is 8.5 s.

The cost is small, but measurable on an idle cluster, so that goal is missed. 6,000 idle simulated hosts make 1,000 checks a second. Cores used
over 30 s, in three alternating runs on 5 cores of a shared machine:

| Processes | Without | With |
|---|---:|---:|
| Two gateways | 0.13 to 0.15 | 0.18 to 0.21 |
| Simulators | 1.29 to 1.39 | 1.36 to 1.47 |
| Frontend | 0.21 to 0.23 | 0.20 to 0.22 |

That is about 50 µs of gateway time for each check, probably most of it the wake-up of an idle worker. A busy gateway was not measured.
At 200,000 hosts it would be 33,000 datagrams a second, so healthy hosts now skip checks above 3,000 hosts per gateway. Such a fleet misses the 10 s
for a fault that arises on a running host, unless the host's gateway times out.
