# Feed batching and fan-out

## Problem

Every change goes to every frontend and gateway: about 40 subscribers on 5 controllers, at 5,000 to 50,000 changes/s. The bytes are few (120 per
change, so 6 MB/s per subscriber at the most). The cost is one TLS record, one write and one wakeup per message, so the roofline is set by messages,
not changes. The feed's delay is part of every latency figure.

## Options

A batch is always encoded once, into a log that each subscriber's goroutine follows at its own speed. What varied was the minimum time between two
writes to a subscriber, and whether subscribers relay to each other. `go test -bench FanOut ./internal/replication/feed`, three runs each on 12 cores of a busy
shared machine, loopback TLS, cores of both ends together. The p99 figures are mostly that machine's noise.

| Changes/s | Subscribers | Design | Cores | p50 ms | p99 ms |
|---|---|---|---|---|---|
| 5,000 | 10 | write at once | 1.4 to 2.3 | 0.2 to 0.3 | 0.7 to 6.3 |
| 5,000 | 10 | **2 ms** | 0.7 to 0.8 | 1.5 | 4.3 to 5.1 |
| 5,000 | 10 | 10 ms | 0.3 to 0.4 | 5.3 to 5.7 | 11 to 13 |
| 50,000 | 10 | write at once | 5.3 to 6.6 | 0.1 | 0.9 to 3.2 |
| 50,000 | 10 | **2 ms** | 1.5 to 1.6 | 1.4 to 1.7 | 3.3 to 8.5 |
| 50,000 | 10 | 10 ms | 1.2 | 5.8 to 6.0 | 12 to 13 |
| 5,000 | 100 | **2 ms, direct** | 1.8 to 2.6 | 1.8 to 3.5 | 17 to 130 |
| 5,000 | 100 | 2 ms, through 10 relays | 3.2 to 3.5 | 2.0 to 2.6 | 5.7 to 30 |

## Decision

A 2 ms interval, with the first write after a quiet period sent at once. It costs 1.3 ms at the median and saves up to three quarters of the CPU.
Writing at once also slowed the publisher: it reached only about 46,000 of the 50,000 changes/s, because each change woke ten goroutines. At 10 ms the
saving is another 0.4 cores, for a fifth of the boot goal.

Subscribers follow controllers directly. A controller has about ten of them, and a relay tree adds CPU and a hop whose failure stalls its subtree. The
100-subscriber rows are too noisy to rank the tails. Frontends relay only while no controller is fresher.

## What went wrong

The first benchmark at 50,000 changes/s and 100 subscribers never finished. The likely cause: subscribers fell behind by more than the log retains, and the
benchmark's source had no snapshot to give them. It now retains everything. Rerun at a load average near 150, it got 2 to 3 cores and could not keep
the rate: p50 was 69 to 103 ms direct and 883 to 1,313 ms through relays. That case has no clean measurement.

"A controller has about ten subscribers" was wrong at first. Each subscriber kept the first source that worked, so in one full-size run 51 of 52 followed
three of the five controllers, and a restarted controller never got any. A subscriber's index in the membership now assigns it a controller, to which it
returns once that has been fresh in two probes.

## At the size of a region

`go test -bench RegionFeed -benchtime 1x ./internal/replication/link` has 110 frontends and 40 gateways as stubs, and 30,000 changes/s of 60 bytes, half of them in one shard. Each shard is on 5 random controllers.
Both ends share one process on 32 EPYC cores; three runs. Packets include acknowledgements and both directions, but no wait's messages.

| Controllers | Cores, both ends | Packets/s per controller | MB/s per controller | p50 ms | p99 ms | All 150 ready, s |
|---:|---:|---:|---:|---:|---:|---:|
| 5 | 12.2 to 12.7 | 26,000 to 26,600 | 66 | 2.3 to 2.5 | 24 to 26 | 0.7 |
| 15 | 25 to 27 | 27,900 to 29,900 | 23 | 2.7 to 2.9 | 54 to 61 | 0.8 |

The last row nearly fills the machine, and all ends share one garbage collector, so the p99 figures are upper bounds. If the ends cost alike, a controller of 15 spends 0.9 cores.

Packets are the cost, not changes: with 15 controllers a member takes its shards from about six, and has 15 heartbeats. That is 2,900 packets a second for each member. A controller then sends frames to about 60 members, as the
leader of the fleet of 200,000 hosts does, whose machine stayed 64% idle or more.

| Option | Why it was not built |
|---|---|
| Relays | They save under one core of each controller's eight, and add a hop to every change and wait. |
| Compression of changes | 23 MB/s is not the limit, and the packets stay. |
| A longer interval between frames | 5 ms would about halve the packets, for 1.5 ms more at the median. Try it first if a controller's network is the limit. |

On 5 cores the same benchmark is overloaded. Members then find their sources late and change them, and checking the last record of each new subscription took 16% of the CPU time.
