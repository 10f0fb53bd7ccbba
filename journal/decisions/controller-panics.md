# Containing a panic on a controller

Every replica of a shard applies the same entries. A panic in one ended each of those controllers with all their other shards, and again after each restart. With five controllers that is the whole
control plane. A panic in a dry run was worse: `net/http` recovered it, the lock was released, and the half-applied change stayed in a replica that kept serving. No such bug is known; the tests inject one at seven sites.

## What readers see

A reader passes its read barrier first, and takes the lock afterwards. Whatever is there when the panicking goroutine unlocks is therefore an answer.

| Option | Result |
|---|---|
| Mark the replica as not serving, and leave the state | The readers that already wait for the lock see half an entry. |
| Replace the state with an empty one | They answer "no such tenant". Background work would take every host for deleted. Each of dozens of readers would need a second check. |
| Run the undo log | It covers only the catalog, and is the code that has just failed. |
| Make readers wait at a gate until the applier has rebuilt the state | A dry run damages the state from another goroutine, while the applier waits at that gate. |
| **Rebuild the state before unlocking, in the goroutine that panicked** | Chosen. No reader changed. |

The rebuild replays the snapshot and the log in memory into a second state machine, up to the last published index, and installs that through the ordinary snapshot code. The replica is then merely stale, which everything
handles already. It costs as much as that shard's start, and up to two further copies of it in memory. The write path gains two deferred calls for each batch, one `recover` for each entry, and two stores and an atomic load for each write.

If the rebuild fails too, and the replica has served, the process stops. At its next start no reader has passed a barrier, so an empty state is safe, and it stays up.

## What the replica does next

| Option | Result |
|---|---|
| Stop its Raft group | One bad replica would cost a vote, and the first controller with a fixed build could not rejoin. |
| Delete it, and copy it from the leader | All replicas would delete an acknowledged log together. |
| **Keep voting and storing entries, but apply none** | Chosen. It hands over leadership, and tries again after 1 s, 2 s and so on up to 10 minutes. |

A stopped replica cannot compact its log. It ignores appends after one snapshot threshold, and so gets the leader's snapshot later, which skips the entry. A stopped tenant shard is left out of `/readyz`:
otherwise a load balancer would drop every controller, and a rolling upgrade to the fixed build would wait for ever.

The first test of shard 0 failed: `status` refused the emergency token, because the replica had not applied all that it stored. A stopped replica is like one that was cut off at that entry, which accepts that token.

## Skipping an entry

Not built. A skip is safe only if no replica has ever applied the entry, because one that has may have acknowledged it or fed it to a gateway. A panic that looks deterministic need not be, and a controller that is down,
or has a newer build, cannot be asked. So it would need a durable promise from every voter and learner, and then a later log entry that each replay, backup and recovery reads ahead to, also with the fixed build.
One entry also has the writes of many tenants. That is a second consensus protocol for a case that a fixed build solves without any loss, and a restore with the loss of the recent writes.

## Not contained

- Raft's event loop, the transport, the proposer and the background tasks, including the goroutines of a wait. Their state is shared by all shards, and no log can rebuild it.
- A panic while a loaded snapshot is swapped in, and content of a later release.

## A stopped replica must reject appends

With a full log, a stopped replica first dropped every append. The leader then kept assuming that its entries arrived, and sent a snapshot only
once its window of 1,024 messages had filled. A test with the race detector on a loaded machine timed out before it had written that many.
The replica now lets Raft reject an append that follows a gap, so the leader probes, and notices its own compaction. In that test the replica
continues at index 160 to 177 instead of 1,107 to 1,147 (9 runs each).
