# A leader that works stays

Every run counted 18 to 25 leader transfers after its bulk load: leaders spread under the load, and then gathered at the lowest ID. When a silent zone
returned in the full fleet, leaders changed 155 times, and writes had a p99 of 1.2 s.

A shard now moves only to join the controller that already leads the most, or to leave an impaired or departing one. That deleted the load meter, the spreading,
and the hold on a returned controller. fc109aa is the last design with them. The first leader is whichever controller wins, so workloads select it with `leader: true`.

## What spreading gained

Five controllers with 4 processors each on one 32-core machine, `BenchmarkController` at scale 0.05, three alternating runs of 8 s:

| Offered per second | Leaders | CPU per write, µs | Write p50, ms | Write p99, ms | Refused | Transfers |
|---|---|---|---|---|---|---|
| 50,000 | Spread | 295 to 307 | 6.4 to 8.4 | 32 to 34 | 0 | 24 to 54 |
| 50,000 | One | 203 to 207 | 9.6 to 11.4 | 29 to 32 | 0 | 0 |
| 100,000 | Spread | 178 to 182 | 31 to 44 | 147 to 220 | 0 | 0 |
| 100,000 | One | 120 to 125 | 190 to 215 | 589 to 595 | 14 to 19% | 0 |

So spreading gains nothing at the 50,000 changes/s that five controllers are meant for, and costs half as much CPU again. **It does raise their ceiling,** which for one
leader with 4 processors is about 85,000. We gave that up, because frontends saturate first: `reference.yaml --scale 0.05 --change-rate 50000` saved 25,900 to 28,800 changes/s with spreading and
27,300 to 33,300 without, all in invalid runs. In a larger cluster no controller leads more shards than it holds; that was not measured.

One machine cannot show the limit of a leader's network. Most of its bytes are the feed, so subscribers now leave the leader above 64 MiB/s in all. That value is an estimate, about the former threshold with 59 subscribers.

## The return of a zone

I expected the subscribers' catch-up and the leaders' return to be the causes. With both removed, the leader still lost every shard 0.5 s after the return. Half of its CPU time was in `memoryLog.Entries`:
the library probes a follower after every heartbeat response, and read up to 1 MiB of backlog for each. A returned follower sends thousands of responses, and the event loop stalled for seconds. A probe now has one entry.
On six saturated cores, one run each, that alone took the leader changes at the return from 62 to 0, and the write p99 from 1,103 to 456 ms.

A subscriber with a large backlog also takes it from a follower. That protects the leader's network, so one machine cannot show its gain.

`zone-loss-reference.yaml` with 5,000 hosts, 21 frontends, 15 gateways, 5,000 changes/s and light traffic on 32 cores; the leader's zone is paused for 30 s. Three alternating valid runs, with the worst 10 s p99 in ms:

| | d03a5a4 | 92ac6dd |
|---|---|---|
| Leader changes; the loss needs 31 | 127, 216, 147 | 31, 31, 31 |
| Refused writes | 365, 783, 83 | 0, 0, 0 |
| Boot at the return | 1,289, infinite, 859 | 100, 211, 188 |
| Write at the return | 1,510, infinite, 928 | 64, 157, 126 |
| Boot while silent | 449, 443, 419 | 402, 305, 370 |
| Longest boot while silent | 1,087, 637, 557 | 598, 492, 639 |
| Largest controller, MB | 1,115, 1,411, 1,131 | 472, 481, 459 |

## The loss of a leader

Followers notice a silence up to 60 ms apart, and the later ones ignored the first candidate's only pre-vote. A follower that has heard nothing for half of the timeout now supports it.
Over 14 pauses of the leader's zone each, the mean of the longest write fell from 489 to 454 ms, and the maximum from 693 to 496. The rest is the [election timeout](raft-elections.md), which stays.
Shards whose logs differ still elect different leaders, and join the others about 0.2 s later.
