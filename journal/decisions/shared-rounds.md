# Fewer, fuller rounds

Five controllers used 9 to 11.6 cores for 5,000 changes/s on real machines, and 2.3 cores for 200 changes/s on one. The cost was per Raft round and
per frame: five leaders each started a round every millisecond, with 2.5 writes in it. Throwaway prototypes, untested under faults, cut the packets
from 69,500 to 24,000 a second, most of it by one leader for all shards. A feed tree, fewer shards, deferred commit notices and applying in the Raft loop gained nothing there.

## Each change

One quiet 32-core machine, `reference.yaml --scale 0.01 --change-rate 5000` with 5 controllers, 6 frontends and 6 gateways, and a delay fault of 1 ms on
every controller. Each row adds one change, and is one run of 10 s. With 120 boots and revocations in a run, their p99 is nearly the maximum. Times are p50/p99 in ms.

| Change | Cores: controllers | frontends | gateways | Write | Boot | Revocation |
|---|---:|---:|---:|---|---|---|
| Before (the only run with stolen CPU, 6 s) | 8.83 | 1.98 | 1.21 | 7.7/71 | 19/98 | 15/128 |
| One leader for all shards | 6.10 | 1.70 | 1.11 | 6.0/13 | 14/24 | 12/20 |
| A round lasts as long as an average commit, at most 5 ms | 4.00 | 1.53 | 1.00 | 9.7/21 | 19/37 | 17/24 |
| That leader serves the feed, with the stable positions in its frames | 3.95 | 1.48 | 0.99 | 9.9/21 | 17/31 | 14/19 |
| The feed and the API wait up to 1 ms for all shards of a round | 4.25 | 1.37 | 0.91 | 9.9/21 | 17/31 | 14/20 |
| Entries are applied before the local fsync, and the changes to health below | 3.82 | 1.36 | 0.91 | 9.8/21 | 17/33 | 14/20 |

- The longer rounds cost 4 ms for 2 cores. They replace a ramp by CPU utilization, which chose 1 ms exactly where a large machine is lightly loaded.
- Waiting for the round saves frames for the subscribers. For the controllers its effect is within the noise.
- Applying early shows no gain on a disk that all controllers share. It is for one slow disk: `TestLeaderSavesWritesWhileItsOwnFsyncIsBlocked` timed out before.
- An idle cluster now sends stable positions within 20 ms instead of at once.
- No log format was built for rewriting blocks, which is 3 times cheaper to sync on the real machines. Pebble recycles its log files; its effect there was not measured.
- An earlier series on a machine whose host was overloaded was discarded.

Without delay, `--scale 0.1` for 15 s, one run each: controllers fell from 1.86 to 1.69 cores, and the p99 of boot and revocation from 16.1 and 11.9 to 15.2 and 11.4 ms.
At `--scale 0.05 --change-rate 50000` the runs before and after were both invalid and both had refusals; the median write took 81 and 41 ms.
A repeat of the second saved 33,320 changes/s, and admission refused the rest; which stage limited it was not found.

Rounds of a quarter of a commit, together with no minimum time between frames, gave 13.9 and 9.3 ms on 1.56 cores at `--scale 0.1`, in one run on another machine. It was not
adopted: it was not measured with delay, where the long rounds save 2 cores. It suggests that up to 2 ms of a revocation on one machine are these two waits.

## What one leader costs

Its silence stops every write until the election. With controller-1 paused for 4 s of 10, the p99 of boot and revocation was 350 and 277 ms; with spread
leaders it was 38 and 30, because a fifth of the writes for 0.4 s is less than 1%. We accept that, since it is well within the promises, and the saving is permanent.

Until [that was deleted](stable-leaders.md), leaders spread above 1.5 MiB/s of log, about 13,000 small changes/s, and returned below 1 MiB/s. These two values are estimates from the packets that one virtual machine
carries. The load is in bytes and not in calls, because the leader also sends a bulk load to every subscriber. Such a load is therefore followed by one
transfer for most shards, seconds after its end. The load is averaged over 5 s: with a minute, a step to 50,000 changes/s would stay on one leader for 18 s.

## Leader changes without a fault

Runs on real machines counted 5 to 7 elections in 30 s. In a local run that counted 4, no controller had logged an impairment, and the shards moved one at a time,
as the balancer moves them for load. Below the threshold it now moves none. Health had a second cause: in a unit test, one stall of 900 ms or one fsync of 400 ms made a
controller hand over its shards. A delay must now last ten polls, which also replaces the average of fsyncs and the wait for one round trip.

We meant to delete one of the two mechanisms in [slow-leaders.md](slow-leaders.md), and kept both. With a packet delay of 200 ms on the leader, the p99 of boot and revocation was 419 and 335 ms, and without
exclusion by its peers 1,282 and 949 ms. Exclusion alone notices neither a shorter delay nor a blocked disk, behind which the queue of log writes would grow.
`roundtrip.go` stays too, without a trial: the limits on staleness and on writes use its round trip.

## Not adopted: loading a share of the shards first

A prototype with spread leaders moved the median tenant's first write after a restart from 5.7 s to between 3.0 and 4.3 s. One preferred leader has nothing to load first, so
we built a variant in which each controller loads and leads a fifth of the shards until that leader is ready. The runs could not show a gain, and it was left out.

All five controllers were killed at `--scale 0.25`. Every run saturated its 32 cores, was invalid, and had refusals. The median write took 5.5 s before these changes, 7.7 s after
them (in another run most failed), and 4.4 s with the variant (another run timed out). Two runs moved 15,000 and 23,000 hosts, the latter before these changes.
The run with 7.7 s lost 1,037 packets while no controller served, and the variant's run had 35 violations of unrecorded kind; the earlier build's had none.
**These violations are unexplained.** Seven runs at `--scale 0.03`, four with the variant and three before these changes, had none.

At bf333eb, `restart-controllers.yaml --scale 0.25 --seed 544155951` again saturated 32 otherwise idle cores, was invalid, and lost 74 packets. One gateway's socket had overflowed by 166 datagrams,
which would account for them: on one machine, the controllers' recovery takes the gateways' CPU time. The packets were not matched to those drops, and nothing was changed.
