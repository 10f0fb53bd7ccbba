# The election timeout

Writes must resume within 1 s of losing a controller. Virtual machines also stall for hundreds of milliseconds, and each election that
a stall causes is followed by another, when leadership moves back for balance.

A killed process needs no timeout: its connections are reset, and the followers campaign at once, 40 ms apart in a fixed order. On real
machines the new leaders were in place 21 and 50 ms after the first reset. The timeout matters only when a leader goes silent.

## Options

`BenchmarkController/Load/(Pause|Stalls)` with `-scale 0.01`: five controllers, 5,000 writes/s, two runs of 10 s each. `Pause` stops one controller
for 3.3 s. `Stalls` stops one each second, for 50, 100, ... 500 ms. The machine was shared, and heavily loaded during the third and fourth rows.

| Timeout | Slowest write, `Pause` | Elections, `Stalls` | Write p99, `Stalls` |
|---|---:|---:|---:|
| 200 ms | 724, 727 ms | 27, 25 | 356, 370 ms |
| 400 ms, the library's random timeout | 720, 718 ms | 14, 5 | 345, 337 ms |
| 400 ms | 849, 819 ms | 9, 11 | 579, 518 ms |
| 800 ms | 1,019, 991 ms | 0, 0 | 427, 410 ms |
| 400 ms, quiet machine, full size | 722, 719 ms | | |

We chose 400 ms. 800 ms misses the goal. 200 ms gains nothing for more than twice the elections, because a write that was already sent to the silent
controller waits for the client's 700 ms failover timeout. Pre-vote keeps a stalled follower from deposing a healthy leader.

## Campaigning in order

The library draws each timeout from 400 to 800 ms. With two of five controllers cut off on real machines, writes were unavailable for
962 ms. Silence for 400 ms is now treated as a reset is, so the campaigns start at about 420, 460 and 500 ms. The table cannot show
a gain, since the client's timeout dominates when only one controller is lost.

## Bulk transfers

Heartbeats share a connection with appends. A large batch is sent in 128 KiB fragments, and each fragment counts as a heartbeat, so
loading state over a slow link deposes nobody.

## Distant majorities

With four of five controllers delayed by 100 ms each way, writes stalled for 4.9 s, and at 150 ms for the whole fault. There were three causes.

1. Each controller measured the delay before the others' reports showed it, took itself for the slow one, and handed over its shards. It now waits a round trip.
   Votes and a leader's check of its quorum could outlast their timeouts, and now follow the measured round trip. Together these removed every election, but not the stall.
2. A follower needs two round trips to confirm that it is current, which exceeded the 600 ms after which it refuses calls. The limit now adds them.
3. A client's handshake takes two round trips, and timed out. Its timeout now doubles while the fastest completed handshake needs that. Doubling after
   failures was rejected without building it, because it would slow the recovery from every outage.

One machine, 100 changes/s, faults of 8 s, one run each. The longest write fell from 7.9 to 1.8 s. With one delayed controller it was 0.55 s before and 0.42 s after.
Writes also continue with all five delayed by 200 ms. At 300 ms elections recur, and most writes wait for the end of the fault. Adding the round trip to a
follower's silence timeout did not help there, in one run on an overloaded machine, and was dropped.
