# When a link is replaced

## Problem

A member replaced a link after 150 ms without a frame, which is less than one TCP retransmission. Replacements caused stalls, so `stallTolerance` multiplied that timeout by 40.
In the full fleet one controller still logged 238 ended links in a minute without any fault.

## Options

Three one-core controllers ran a quarter of the time for 22 s, under 4,000 changes/s. One run each, on five cores of a busy machine:

| Detector | Links opened |
|---|---:|
| 150 ms only if all direct links are silent, by a clock that stops with the member; otherwise 1.5 s | 197 |
| 150 ms without a TCP acknowledgement on all direct links; otherwise 1.5 s. Links to other members only when cut off, starting or 1.5 s stale. | 5 |

I had guessed that slow controllers would rarely be silent together. They are, under a load that they share. But their kernels still acknowledge segments, and a partition in either direction stops that.
The two changes of the second row were not measured apart. Controllers that stall for over 1.5 s still cost links: 130 in a minute at 14% of a core.

`partitions.yaml --scale 0.01` passes. The worst 10 s of boot, revocation and version, in ms, with about 200 boots each:

| Cut from the controllers | Before | After |
|---|---|---|
| Gateways | 169, 143, 349 | 284, 204, 314 |
| Frontends | 186, 45, 148 | 261, 122, 271 |
| Frontends, outbound only | 123, 31, 182 | 50, 26, 84 |

`faulty-controller.yaml --scale 0.01` passes, with at worst 103, 144 and 244 ms. `faulty-gateway.yaml` had no violation, but one group's round-trip p99 was 10 s in the window in which a gateway
is paused for 10 s, probably from packets that waited in its socket. An earlier run shared its cores with a build, and was invalid.

Tunnels stay, because without them no version advances while the gateways are cut from the controllers. A member that loses only one controller now waits 1.5 s for its tunnel.

## Deleted or kept

| Mechanism | Decision |
|---|---|
| `stallTolerance` | Deleted |
| `impairment`, which moved hosts from a frontend with late updates | Deleted; it had one run as evidence |
| A feed source's doubling avoidance, its time of steadiness, and a second backoff | One fixed avoidance of 2 s, which every late heartbeat renews. Before, a subscriber kept returning to a controller that was 200 ms late. |
| The doubling delivery timeout | Deleted. In virtual time, with delays of 20 to 600 ms, jitter or a stale source, it saved at most 11 subscriptions, and no lag. |
| A lagging member's doubling hold | Kept, without a measurement of its own |

## Staleness

A heartbeat was dated when it was handled, after the socket's backlog. At 2.5 s of lag a replica reported 0.4 s. Requests now carry the member's clock, and heartbeats return it plus
the time since. That bounds the send time from below without synchronized clocks, and overestimates the staleness by the request's one-way delay.

## A lagging gateway

Hosts avoided up to half of the pool at any load. They now leave a gateway only if the others' mean load would stay below 0.7, and return above 0.9. With `gateway-feed-delay.yaml`, one run each,
tenants' round-trip p99 fell from 11,810 ms to 152 ms, which is the feed's delay. Neither run lost a packet.
