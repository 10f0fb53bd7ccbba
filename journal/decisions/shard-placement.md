# Placing shards

Every controller stored and applied every shard. Five were no faster than three, and nine was the limit.

## Design

The membership record in shard 0 holds each shard's replicas. The balancer, on shard 0's leader, only edits that record. Each shard's leader moves its
own Raft configuration toward it, as it did before for added members, so a move survives any failure without a coordinator.

| Question | Chosen | Rejected, without building it |
|---|---|---|
| Replica IDs | The member ID, with the version of the placing record in the high bits. Old logs need no migration. | A counter, which needs a table for routing |
| When a source deletes its data | When the record holds a committed configuration without it. A rejoin starts from that configuration, so it never asks the source. | An answer "removed", which a controller that is gone cannot give |
| Calls for another controller's shard | A tenant's call goes to a replica's API, so admission happens once, where the shard is. Calls over all shards send one query per shard on the Raft connections. | Every controller as a learner of every shard, which adds no throughput |
| Recovery | Every survivor starts with every shard, and the balancer shrinks that | The recovering node's placement, which may be outdated and would make others delete the only copy |

A leader reports a configuration only after its commit index is on disk. Otherwise a shard that shrinks from two replicas to one could restart in
the old configuration, and wait for a replica that has deleted its data.

`spec/placement.pml` finds a lost write when replicas skip the linearizable read of the placement, or delete their data early. Shard 0 has no placement
to read. I expected it to be safe while one former voter keeps its disk. The model refuted that: the intact voter may have been cut off during all the
moves. It is safe while no majority of one former configuration returns on old disks. Its voters therefore move only for a removal or for zones.

## Shard count

Real machines: five controllers of 4 cores, 18 frontends, 6 gateways, `reference.yaml --scale 0.02 --change-rate 5000`, proposals every 5 ms. Each row
is one run, of 15 s unless stated. All were invalid: the simulators sent 3 to 10% of their packets late.

| Tenant shards | Cores of all controllers | Write p50 | p99 |
|---|---:|---:|---:|
| 8, frequent snapshots | 6.26 | 17.1 ms | 46 ms |
| 8 (45 s) | 6.19 | 14.6 ms | 36 ms |
| 30, frequent snapshots | 6.78 | 23.9 ms | 71 ms |
| 30 | 6.68 | 15.2 ms | 40 ms |
| 60 | 7.24 | 19.4 ms | 50 ms |

We chose 30, the least that gives each of 30 controllers a leader. It costs 8% more than 8, so the aim of no added cost is missed. Idle, on one machine,
five controllers used 0.33, 0.43 and 0.76 cores with 8, 29 and 119 tenant shards: 0.004 cores per shard. Suspending idle groups was not worth its complexity.

"Frequent snapshots" was the first attempt to bound a restart's replay: 4 s of apply time, divided by the shards. With 30 shards each controller wrote about
six snapshots a second. A shard now also needs a third of the usual log size. With the first attempt, writes resumed 2.5 to 3.7 s (8 shards) and 2.9 to 3.8 s
(29) after all five controllers were killed with 2,000,000 ports (`BenchmarkController`, 4 threads each, three runs). With the final rule a single controller
took 2.2 and 2.6 s; five were not measured again.

The aim of 3 cores is missed. With 30 shards, intervals of 2, 5 and 10 ms used 6.93, 6.68 and 6.29 cores, so batching is not the limit. Applying the writes
on five replicas takes a quarter of the time, Raft and its connections a fifth, and the links to frontends and gateways a sixth.

## Throughput

Real machines: controllers of 2 cores, 30 shards, 3 frontends and 2 gateways of 4 cores, 10,000 hosts, 400,000 ports, the reference's uneven tenants.
Each row is one overloaded, invalid run of 15 s. It shows what is saved, not a rate at which the promises hold.

| Controllers | Offered per second | Saved per second | Ratio | Cores per controller | Memory per controller |
|---|---:|---:|---:|---:|---:|
| 5 | 24,000 | 12,900 | 1 | 1.04 | 644 MB |
| 10 | 36,000 | 20,300 | 1.6 | 0.92 | 428 MB |
| 15 | 48,000 | 28,600 | 2.2 | 0.85 | 344 MB |

The aim was 2.5. With 15 controllers their CPU times were within 10% of the mean, and all three frontends were lagging, with a median version time of 9 s.
The frontends, each of which applies every change, were probably the limit. Five controllers refused writes at about half of their cores; admission
has since been changed to shed later, and the curve was not measured again.

## Growing under load

From 5 to 10 controllers in that layout, at 5,000 changes/s, the moves took about 40 s and no write failed. But the boot p99 was 3.7 s, and the checker found
106 lost packets, those that it listed within 2 s. The run was invalid. On one machine
(`grow-controllers.yaml --scale 0.01 --change-rate 2000`) there was no violation, and the worst 10 s had a boot p99 of 92 ms.

One 32-core EPYC reproduced it with the same fleet and rate. Three alternating runs each, all invalid because simulators sent 6 to 14% of packets late:

| Commit | Violations | Boot p50 before the growth | Boot p99 during it | In force p99 during it |
|---|---|---|---|---|
| dfaee18 | 1,611, 10, 93 | 385 to 413 ms | 3.2 s to infinite | infinite |
| c9c9cea | 0, 0, 0 | 19 to 26 ms | 185 to 262 ms | 1.5 s |

Writes stayed fast in both, and the old commit did not recover after the moves, so the moves are not the cause. Its frontends barely kept up with five controllers,
and ten send the same changes in more frames. Frontends now apply queued frames together and keep the replica's lock longer; I did not bisect to those commits.
A cost remains: with ten controllers the boot p50 stays near 60 ms. On 8 shared cores, which the joining replicas overload, growth still stalls writes for
seconds, and one run lost one packet to a VM that was moving.

## Load no longer moves replicas

The balancer weighed replicas by their shard's log bytes over 5 s. With nine controllers and instant moves, 2 MB/s in one shard made it move 48 to 50 of the 155
replicas, and as many again when the burst ended. Each move copies a snapshot, so it added work just when the cluster was busy, and no valid run had shown a gain.
Replicas now move only for counts and zones: the same input moves none. Load still moves leaders, which is cheap, but is averaged over a minute. That
time constant was not measured against others.
