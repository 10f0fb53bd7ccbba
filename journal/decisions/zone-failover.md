# From a zone's silence to the first saved write

This amends [the election timeout](raft-elections.md), [the client's window](write-collapse.md) and [hints](standby-hints.md).

## Problem

With 200,000 hosts, the loss of the leader's zone [refused 1,244 writes](../measurements/where-the-time-goes.md), gave a write p99 of 1,208 ms, left the last host on its frontend for 3.9 s, and lost two packets after 1.6 s.
One machine repeats the refusals once the surviving controllers are slow: `zone-loss-slow-survivors.yaml`. The causes in hosts and gateways were found by reading, and each has a unit test. The fleet's logs were not
available to confirm them.

## Split votes

In the first such run, 13 of 31 shards had a leader after 0.6 s, and the others after 1.0 to 1.8 s, one or two terms later. Three survivors of five need every vote, so any two candidates split it, and the library then waits 400 to 800 ms.
The stagger of 40 ms did not prevent two candidates:

- The library's own timer kept running, and expired 0 to 400 ms after the first campaign was due.
- Followers notice the silence at different times, and a pre-vote lets any number of candidates pass.

| Option | Why not, or why |
|---|---|
| A longer stagger | It would have to exceed the stalls of a noisy machine, and delays every election whose first candidate lacks an entry. |
| A quicker repetition after a split | It still costs two round trips and two fsyncs, and can depose a winner whose votes are slow. |
| **A replica supports one candidate at a time** | It abandons its pre-vote when it grants another. Of two simultaneous candidates with equal logs, only the later-ranked grants. The library's timer stops while a campaign is scheduled. |

The precedence lasts 200 ms, so that a candidate without a quorum blocks nobody. Followers also campaign after 300 ms instead of 400. The earlier comparison found no gain in that, because the client then waited 700 ms for a silent
controller; it now follows the successor at once. The price is an election for each stall of a leader between 300 and 400 ms.

## Refusals

| Cause | Change |
|---|---|
| The successor's stream had a window of 256 writes, which doubles with each round trip. The backlog of 3,000 waited for over 250 ms, which is the client's test for an overload. | For 2 s, the other streams may also send what the failed one would have saved in that time. |
| A busy tenant's retries exceeded its budget, and so waited a further quarter of the outage. | The retry after a leader change is immediate and free. |
| The new leader took the backlog's latency for an overload, and its measured throughput was that of a follower. | For 2 s after an election, its target is 600 ms higher. |

The new leader also failed writes once its replica had been stale for 600 ms, which an election and a first commit can exceed. It now has 400 ms from its election.

One window for all streams was not built, because a slow controller would then get the share of a quick one.

## The last hosts

| Cause | Change |
|---|---|
| A standby whose stalls added up to 250 ms announced no silence. That is common where frontends lose a quarter of their time. | It announces an outage that has lasted 300 ms, and hints ports to its hosts. |
| Hosts refused such a standby, and any during the election, until 2.3 s. | In an outage they accept it once their probe is 300 ms old. |
| The announcement came once. A host ignored it within 1 s of another probe, and a late tick canceled its probe. | It always causes a probe, and is repeated once for the hosts that remain after 2 s. |

## The last packets

Hosts avoid at most a third of the gateways as lagging, and those that were slow before keep their turn. Some of a silent zone's gateways were therefore announced only as unresponsive, after 1 s, and a tick takes up to 380 ms more.
Only that state is named in ticks. A gateway now has it after 300 ms if all frontends and gateways of its zone are silent.

## Results on one machine

`zone-loss-slow-survivors.yaml --scale 0.05 --change-rate 5000` on 32 quiet cores, alternately. The changes were measured together, without the new leader's 400 ms and the starved standby's ports. No run refused a write;
the refusals appeared only on 6 saturated cores.

| Worst 10 s p99, ms | Last election, s | Write | Boot | Version | Passed |
|---|---|---|---|---|---|
| cf444088 | 1.6, 1.2, 1.2 | 1,085, 1,104, 745 | 2,138, 1,597, 2,125 | 1,974, 1,755, 1,810 | 0 of 3 |
| With the changes | 0.4, 0.4, 0.4 | 661, 598, 625 | 821, 799, 1,073 | 949, 990, 1,039 | 2 of 3 |

## The failover's own packets

The fleet then elected its leader in time, and failed for another reason (3d02764b). Plain UDP to the remaining frontends took up to 3.2 s, although their cores were idle. Their lag refused 3,241 writes, and their late ticks lost 31 packets.
These are the packets at one frontend, estimated from its counters and from the counts below.

| Cause | Packets | Change |
|---|---:|---|
| Gateways were suspended three times in 2 s, and every host acknowledged each | 130,000 | In an outage those updates follow the moves, and are spread over 5 s. Waits need the hosts' reports until then. |
| **My mistake:** five announcements, each with retries from 40 ms, while the receipts were queued | 80,000 | Two, with retries from 500 ms |
| 4,750 moves, half of them within 0.4 s | 50,000 | Hosts that need no session yet spread them over 1.5 s. Their versions are that much later. |
| Up to two handshakes by each host whose standby answered after about 1 s | Not counted | Only after 3 s |

On one machine with 3,000 hosts, a standby delay raised to the fleet's 9.5 s and no limit on the network, one run each. The idle rate is about 2,200. Both rows of changes were measured only this way;
two attempts to limit the frontends' packet rate with `tc` saturated them before the fault.

| Packets of the four remaining frontends per 0.5 s, until | 0.4 s | 0.9 | 1.4 | 1.9 | 2.5 | Version p99, ms |
|---|---:|---:|---:|---:|---:|---:|
| Before | 7,006 | 10,040 | 5,442 | 3,558 | 13,741 | 527 |
| Spread moves, fewer hints | 6,482 | 5,666 | 4,612 | 5,525 | 14,052 | 1,139 |
| Also spread suspensions (a longer run) | 7,918 | 4,270 | 4,491 | 4,075 | 3,744 | 803 |

The first burst remains: it is the new pool for the hosts that used a silent gateway.

Two changes make the promises independent of such a queue:

- For 8 s of an outage, frontends may lag by a further 4 s before writes are refused.
- A host whose tick is 150 ms late asks its gateway to confirm each sparse packet, and keeps a copy. That began only after 1.2 s. The copy was also dropped after 650 ms, or when no gateway had answered yet; it now waits for 1.5 s.
