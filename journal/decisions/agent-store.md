# Saving a host's state

A host reports a version only when it is durable, so a simulator with 4,000 hosts saves up to 20,000 times a second. The
disk does a few thousand fsyncs a second.

## Group commit

All hosts of a process share one Pebble database and one goroutine that commits at most every 5 ms, or at once after an
idle time. A host's state is encoded when the commit starts, so several updates cost one record.
`go test ./internal/agent/store -run xxx -bench Group`, one run on a loaded machine:

| Hosts per commit | CPU µs per save |
|---:|---:|
| 1 | 717 |
| 10 | 61 |
| 100 | 6.9 |

A commit costs about the same whatever it holds. An interval of 2 ms would thus take up to 3 ms off a version's latency for 2.5 times
the store's CPU time; it was not tried. Boots, revocations and offload do not wait for the disk.

## Records

Versions change five times a second and ports rarely, so they are separate records. Connections are a third, written only
by a graceful stop and erased after the next start, so that a later crash cannot revive old ones.

Direct rules are not saved, because a restarted host must use gateways. Tombstones were left out at first
too. The seeded simulation showed that a restarted host then holds a departed port's packet and can lose it, so the slice record has them.

## Not built: a log of our own

An append-only file would avoid the memtable. Pebble's commit was 5% of a simulator's profile on one machine and 6.5% with
200,000 hosts, nearly all of it skiplist searches, and the fsync would remain. That did not justify our own checksums,
recovery and compaction.

## Failures

Pebble panics or calls `Fatalf` after a failed write, and exiting would stop forwarding. Recovering the panic in the committing goroutine
missed those of background flushes. The store now uses `pebblefs.FailStopFS`: after a failure it closes the database,
and the hosts stop reporting versions. A corrupt database is moved aside, because a frontend can
recompute its ports and versions. The whole database is read at the start, so that a later compaction is not the first to find the damage.
