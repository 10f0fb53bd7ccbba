# Validating and allocating on the controller

Every controller executes each write, so the result must be the same on one that saw refused writes and dry runs and on
one that loaded a snapshot. One tenant must sustain 10,000 writes a second.

## Rollback instead of an overlay

An operation sees the effects of the earlier ones in its write. An overlay would need a second implementation of every lookup. Instead,
operations change the real state and record their inverses, and a refusal or dry run replays those. The cost is that a dry run needs the
shard's exclusive lock. `TestReplicasAgree` compares the three kinds of replica on random writes.

## Lowest free address

A cursor with a stack of freed addresses would be state of its own: it would have to be in the snapshot, and be rolled back in exact order.
The lowest free address depends only on which addresses are used. A sparse bitmap trie of four levels finds it in four map lookups, for IPv4
and IPv6 alike, and is rebuilt from the ports at load. Tag IDs use the same allocator. Only this option was built.

## Cost

`go test ./internal/controller/catalog -run xxx -bench .` on a loaded AMD EPYC machine, one run:

| Write | 40 ports, 8 rules | 40,000 ports, 1,000 rules |
|---|---:|---:|
| Create or delete a port | 5.2 µs | 7.9 µs |
| Create or delete a rule | 4.6 µs | 7.4 µs |

So 10,000 writes a second take about 8% of one core. One write that creates 1,000 ports takes 5.7 ms. Its profile is flat: allocation is a
third, and the name B-trees a quarter. Finding a rule by ID scans the tenant's 24-byte rule records, and is linear in their count.
[controller-write-path.md](controller-write-path.md) has the later work on this cost.
