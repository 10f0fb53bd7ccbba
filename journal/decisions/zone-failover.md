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

One window for all streams was not built, because a slow controller would then get the share of a quick one.

## The last hosts

| Cause | Change |
|---|---|
| A standby whose stalls added up to 250 ms announced no silence. That is common where frontends lose a quarter of their time. | It announces an outage that has lasted 300 ms. |
| Hosts refused such a standby, and any during the election, until 2.3 s. | In an outage they accept it once their probe is 300 ms old. |
| The announcement came once. A host ignored it within 1 s of another probe, and a late tick canceled its probe. | It is sent five times to the hosts that remain, and always causes a probe. |

## The last packets

Hosts avoid at most a third of the gateways as lagging, and those that were slow before keep their turn. Some of a silent zone's gateways were therefore announced only as unresponsive, after 1 s, and a tick takes up to 380 ms more.
Only that state is named in ticks. A gateway now has it after 300 ms if all frontends and gateways of its zone are silent.
