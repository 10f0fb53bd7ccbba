# Storing the Raft logs

A controller runs nine Raft groups on one disk. An fsync takes 0.2 to 0.4 ms, so 5,000 writes a second need group
commit. A restart with 2,000,000 ports must take under 10 s, and a full disk must not need an operator.

## Design

| Choice | Reason | Not built |
|---|---|---|
| State lives in memory; the disk has logs and snapshot files | A write is validated against a dozen indexes, which all fit in 500 MB. | State in Pebble: no snapshots, but a read for each lookup and a second write of each change |
| One Pebble database for all logs, and one writer that commits whatever arrived during its last fsync | All shards share an fsync, with no timer. Pebble supplies checksums, recycled files and a crashable file system for tests. | Our own segment files, which would save Pebble's flushes and compactions: 6% of a controller's CPU in one profile at 50,000 writes/s |
| Asynchronous storage writes, and one applier for each shard | The leader's fsync overlaps replication, and a slow apply delays no heartbeat. | One goroutine for each group |
| Snapshots are copy-on-write captures, encoded in the background, one at a time | Applying pauses only for the capture. Members' thresholds differ, so a quorum's disks are not busy together. | Encoding under the lock, which takes 0.3 to 0.6 s for a shard |
| A failed write stops the store until it is reopened | After a failed fsync, a later success proves nothing. Pebble would end the process, and with it the diagnostics. | Retrying |

## When to take a snapshot

A shard takes one when its log reaches 16 MiB or the size of its last snapshot, which bounds write amplification at 2.
I assumed that this bounds restart time too. It does not: a deletion is 16 bytes of log and 5 µs of work, and restarting after a
flood of large writes took 8.1 s. A shard now also takes a snapshot once its log has taken 4 s to apply. With that and the limit on
operations in [admission-control.md](admission-control.md), three restarts of five full controllers on one 32-core machine took 3.4, 4.3
and 4.7 s. The cost is more snapshots, which take 0.2 cores in all at 50,000 writes/s.

## The log in memory

The library's `MemoryStorage` keeps five heap objects for each entry, and we kept all entries since the previous snapshot.
`memoryLog` keeps one object, and 8 MiB before the current snapshot, so a follower that is slightly behind still needs no transfer.
Its gain was measured only together with the name table's ([controller-write-path.md](controller-write-path.md)).

## Formats

| Format | Version is in | Pinned by |
|---|---|---|
| Data directory: manifest, Pebble keys, entry headers, snapshot records | `manifest` | `TestGoldenData` |
| Commands in the log | Each command | `TestGoldenData` |
| Snapshots, with the request log, audit log and tokens; the model's chunks inside them | Each one's header | `TestGoldenData` |
| Backup | Its header | `TestGoldenData` |
| `bootstrap.json`, and the bearer tokens that it signs | `format_version` | `TestGoldenFileSignsTheSameToken` |

All are at version 1. The golden data has log entries after its snapshots, so it also pins what commands do: a release that
allocates another address or ID for an old entry fails the test.

## A disk that fails at the first start

`TestRandomFaults -fault-seed=9562504476491270645` wiped a node whose fsync was failing. The node exited, because only errors after
the data directory was open were retried. It now also retries a full or failing disk while it creates that directory.
