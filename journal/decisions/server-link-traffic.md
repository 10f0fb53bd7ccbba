# A link's delay adds no traffic between servers

This amends [lossy controllers](lossy-controllers.md), [link failover](link-failover.md) and [feed sources](feed-sources.md).

## Problem

A fixed timeout takes a late answer for a lost one, and sends more into the queue that delayed it. A model measured that with five controllers, three frontends, three gateways and a TUN device
that delayed the packets between one process and the other servers. Each step lasted 16 s. One run per cell, so differences below a fifth are noise.

| One frontend, 500 changes/s; packets/s (kB/s) in the second half of a step | 0 | 0.1 s | 0.3 | 1 | 2 | 4 | 10 |
|---|---|---|---|---|---|---|---|
| Before | 554 (170) | 752 (212) | 599 (196) | 942 (599) | 1,444 (1,385) | 1,050 (1,101) | 497 (213) |
| After | 654 (196) | 590 (189) | 523 (170) | 413 (155) | 290 (139) | 133 (54) | 374 (207) |
| Before: the 3 s after the delay ended | | 604 | 470 | 592 | 685 | 4,730 | 4,089 |
| After: the same | | 692 | 525 | 516 | 550 | 772 | |

With all five controllers delayed and idle, Raft's datagrams reached 8,668 a second at 2 s, and its TCP segments rose from 1,009 to 1,859 at 0.1 s. At 500 changes/s the datagrams fell from at most 750 to 64.

## The senders

| Sender | Dependence on a late answer | Now |
|---|---|---|
| Raft's UDP copies and their requests | Every 5 ms | Paced |
| Dials to relays | Three for each controller, in five rounds within 2 s | Paced, for all controllers together. A dial that is no longer needed gets no second handshake. |
| Subscriptions | A congested connection delivers once per round trip, so its source was always 60 ms late. Each move sent the backlog again, and from 1 s also the snapshots. | Extended timeouts |
| Tunnels, links to peers, the status source | The same bursts looked like a path that is down, or like silence. | Extended timeouts |
| Read barriers of frontends and gateways | Repeated every 100 ms | Extended timeout |
| A follower's probe of its quorum | After 200 ms without a confirmation, each probe had a round of heartbeats of its own. | The two round trips of a confirmation do not count. |
| A stale uplink's probes of hosts | 160 a second, and as many again for each peer whose answers were over 3 s old | Only while a peer is not heard at all |
| Raft's dials; direct links, links to peers, registrars, peer barriers, forwarded calls | One dial or request is in flight at a time, and an unanswered dial costs about 3 packets a second. A working link costs 40. | Unchanged |
| Elections | Their messages share the packets of the reports, and their timers follow the round trip. | Unchanged |
| Queries of waits | At most two for each wait, and only to responsive members | Unchanged |

## Design

There is one rule: **nothing is repeated or replaced within the measured round trip.** A sender with answers of its own uses `backoff.Pacer`, whose interval is the latest round trip and grows with the silence.
A subscriber extends each timeout to twice the round trip of its *quickest* source, which the heartbeats already measured for the staleness.

The first version had no limits to that, and an independent tester broke it. A gateway that was paused for 6 s read its last heartbeats, kept their age as the round trip, and opened a tunnel
after 10 s instead of 0.3. A heartbeat from before the subscriber's own stall is now no sample (`TestOwnStallExtendsNoTimeout`). A timeout that starts dials to relays grows only to 0.9 s, beyond which no dial succeeds.
The price is about three unanswered dials a second from a round trip of 2 s on.

| Option, not built | Why not |
|---|---|
| Each link's own round trip | A controller that stalls and then dies would keep its subscribers for twice that stall. |
| TCP's smoothed round trip | A tunnel has none, and a lost acknowledgement [inflates it](lossy-controllers.md#options). |
| Copy only a batch that an answer has shown to be missing | It costs a lossy connection a further request and answer for each batch. |
| One pacer for relays and for links to peers | With nine of ten configured peers silent, a start without controllers would take about ten times as long to find the tenth. |

## Failover

200 hosts, 200 changes/s, faults of 2 s, three alternating runs on four cores. The boot p99 of the worst 10 s, in ms. Three of the six runs were invalid, because the simulator sent packets late.

| Fault | Before | After |
|---|---|---|
| Gateways cut from the controllers | 289, 236, 232 | 260, 167, 249 |
| Frontends cut from the controllers | 300, 223, 200 | 184, 181, 192 |
| Leader paused; the longest write | 443, 395, 361 | 434, 374, 386 |
| Leader killed; the longest write | 111, 57, 88 | 125, 44, 71 |

## What remains

- A sudden delay is silence until the first late answer, so it costs the paced attempts of a real failure: about 15 dials in the first second.
- A new link needs a round trip below 0.9 s, and one of Raft below 0.5 s. Beyond that a lost link stays down, at the cost of its unanswered dials.
- A peer of release 5 echoes no time, so its copies are paced only by silence.
