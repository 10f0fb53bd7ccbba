# Keeping former configurations from serving

A replica that starts without a leader takes its floor from the reports of all voters. In shard 0 the list of voters came from the same disks. So a
controller on an image from before the cluster grew served alone, acknowledged a write that was lost, and panicked later. After every controller had been
replaced, the removed ones served from old images, hosts reported version 5 after 6, and a deny rule was undone. From their own disks, such controllers
cannot tell this from a cold start, so the evidence has to come from elsewhere.

| Option | Assessment |
|---|---|
| Document that removed disks must be erased | What we had. It does not cover a current member on an old image. |
| A record beside each controller's credentials | Kept: it needs no other process. It is rolled back with an image of the whole machine. |
| Any frontend or gateway that answers | One that was down during the change would vouch for the old voters. |
| A majority of named witnesses | Chosen |
| Witnesses that hold the whole membership, and teach it to controllers | A gateway could then make controllers discard their data. Records can only block a start, and carry a MAC. |
| Revoking a removed controller's certificate | Added later, [below](#revoking-a-removed-controller). It does not replace witnesses: former controllers on old images do not know of it. |
| Subscribers that refuse an earlier membership | Not built. A controller that hears a later record from any of them stops serving. |

## Details that mattered

A record that said only "a later version exists" would stop a cluster that lost power between storing it and changing its voters. The record therefore names
the voters that the move leads to, and a start needs their reports. My first record named both ends of the move. A test that removed a controller and then cut the
power waited for the removed one. The model showed that the leaving voter is not needed.

Witnesses change one at a time, so there is no joint set. Only a process that already holds a record is named, or a power loss could leave a set in which all abstain.
Frontends count too: with two gateways alone, the loss of one could not be repaired.

The first record changed only with the membership. All controllers on images of an hour ago then served, and issued versions again. The record now also holds a
recent entry of shard 0, which a start must reach. That costs each process one small fsync per 100 ms in which shard 0 has changed.

While checking that case, a learner of shard 0 that was ahead of the rolled-back voters made the leader panic. The leader now ignores an acknowledgement beyond
its log.

## A learner that is ahead of the voters

If the rollback is too short for a record to show it, a learner keeps committed entries that the voters have lost. It then never served again. If the lost entries included an
election, the voters reused its term, and the learner **served both histories mixed**.

| Option | Assessment |
|---|---|
| A start needs the learners' reports too | One dead controller of 64 would prevent it. |
| The learner compares the entries that it is sent with its own | After a second election the leader sends only the suffix. |
| Discard the learner's whole disk | Several learners may be a tenant shard's majority. |
| **A restarted quorum takes its term from the clock, and a replica that sees a later term at a committed index deletes itself** | Chosen. It also covers the learner of a moving tenant shard. |

The test's longer logs passed on the old code at first, because a snapshot repaired the learner. The models have no clock; a higher term is always safe in them.
Left: with a clock that is behind the terms, only the comparison of state hashes detects a reused one.

If the lost entries had changed the membership, the voters learned it from the learner, and every later change was proposed and refused without end. A membership entry may now skip
versions. Without a loss none does, so replicas of the previous release compute the same.

## Revoking a removed controller

The leader of shard 0 revokes a leaving member before it drops it from the membership. An interrupted `cluster remove` therefore still revokes, no list of removed names is stored,
and a certificate that is issued afterwards is never covered. `cluster add` issues under the cluster's current policy version, so the original `pki` directory can add the name again.

The first version also kept a controller that was down during its removal from ever learning of it, so that it answered `status` as a member again. Members therefore complete the
handshake of a revoked controller, and send it only the membership.

A recovery revokes nobody. The controllers that it omits may still be serving, and only a witness that connects to them makes them stop.

## The model

| Model | Bounds | States | Result |
|---|---|---:|---|
| `placement.pml`, shard 0 | Three moves; two of the first three voters lose data; three restarts | 24,016,268 | Safe |
| | Two moves; all three first voters lose data | 7,688,654 | Safe |
| | Two moves, without witnesses | 75,016 | Violation |
| | Two moves, promoting before the record is stored | 591,138 | Violation |
| `witnesses.pml` | Four witnesses, three records, one erasure | 8,105,945 | Safe |

`witnesses.pml` has a counterexample for each of: changing the set before the last record is stored, replacing a witness in one step, counting a witness without
a record, accepting an update meant for an earlier incarnation, and asking only the witnesses of the disk's own record. Four records and two erasures did not finish in 100 s.
Epochs and the record's log entry are not modelled. `TestRandomDiskLossAcrossMembershipChanges` covers them: with the witnesses' checks removed, 9 of its first 12 seeds fail.

## Cost

Five controllers, two frontends and two gateways on four cores of a busy machine, from starting the killed processes until they are ready. Medians of ten, in alternating blocks:

| Restarted | c72763b | With witnesses |
|---|---:|---:|
| All nine | 0.77 s | 0.77 s |
| Only the controllers | 0.40 s | 0.48 s |

The difference is consistent with the 100 to 200 ms after which a witness dials again. A cluster that names no witness yet waits one election timeout for any to connect.
The larger cost is an order: a script that waits for restarted controllers before it starts the gateways now waits forever. One of our own tests did that.
