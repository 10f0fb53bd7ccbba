# A model of the replica rejoin protocol

Raft assumes that a disk never loses what it acknowledged. A Fathom controller may return with an empty or older disk, and cannot
tell. `internal/controller/raftnode/rejoin.go` therefore adds phases to Raft, and tests of a few chosen histories cannot show that those are safe.
`spec/rejoin.pml` models Raft with these phases, and `spec/check.sh` searches it with spin 6.5.2.

The model asserts that a term has at most one leader, and that all nodes commit prefixes of one log.

## Keeping the state space small

There are no message channels. A request and its answer are one step, and using the answer is a later one. That keeps the
case that matters, in which a vote, acknowledgement, report or grant is used after its sender has forgotten it. A log is one byte.

## Results

Each row is an exhaustive search without a violation. The first two run in CI, which takes about 30 s with the mutations; `--full` adds the others.

| Nodes | Candidates | Damage | Restarts | Terms | Entries | Leader writes asynchronously | States |
|---:|---:|---|---:|---:|---:|---|---:|
| 3 | 3 | One old or empty disk | 1 | 2 | 2 | no | 1,913,491 |
| 3 | 1 | One empty disk | 3 | 2 | 1 | yes | 1,472,800 |
| 3 | 3 | One old or empty disk | 2 | 2 | 2 | no | 40,305,349 |
| 3 | 3 | One empty disk | 3 | 2 | 1 | yes | 13,730,923 |
| 3 | 3 | One empty disk | 1 | 3 | 2 | no | 3,344,170 |
| 5 | 2 | One empty disk | 1 | 2 | 1 | no | 5,901,822 |
| 5 | 2 | Two empty disks, in a fixed order of restarts | 3 | 2 | 1 | yes | 9,276,624 |

A model in which nobody rejoins would pass too, so the script also requires that a grant is used, and that a leader is elected after
a cold start with an empty disk.

Every simpler protocol that was tried has a counterexample:

| Mutation | What it leaves out | States until the violation |
|---|---|---:|
| `NO_REJOIN` | Everything: plain Raft | 20 |
| `NO_PROGRESS_RESET` | The leader forgets what the replica had acknowledged | 35 |
| `QUORUM_OF_REPORTS` | Reports from all other voters, not only a majority | 49 |
| `KEEP_OLD_TERM` | The replica adopts the floor's term | 37,230 |
| `NO_ABSTENTION` | It abstains in that term | 37,512 |
| `NO_VOTE_FLOOR` | It votes only for logs at or above the floor | 92,574 |
| `CAMPAIGN_WHILE_FENCED` | It does not campaign below the floor | 93,858 |
| `GRANT_WITHOUT_MARKER` | A leader commits a new entry before it grants | 115,331 |
| `NO_ROUNDS` (`--full`) | A peer's new connection discards the reports so far | 2,993,495 |

The search found no fault in the implemented protocol.

## Rounds nearly looked unnecessary

The first model cleared all reports at the instant of any restart. The code does so only when the restarted peer connects, so that
model was safer than the code. It also had no asynchronous write at the leader, the only way for an undamaged node to lose an entry.

With both added, the expectation was that removing rounds breaks three nodes. It does not (11.5 million states), nor did a search of five
nodes with one empty disk find anything. The restarted leader gets its own floor from a peer that has the entry, and refuses its vote.

It takes five nodes and two empty disks. A and B acknowledge an entry, lose their disks, and collect C's report before C has the entry. C
acknowledges it, and the leader commits it and crashes before its own write. The leader's report then lacks the entry too, and A, B and D
elect a leader without it. With rounds, the leader's new connection makes A and B ask C again.

## Not modelled

Liveness, changes of membership, snapshots, pre-votes, reads, epochs, and damage to a majority. The Go tests in `internal/controller/raftnode` cover those.
The model was compared with the code by reading; nothing checks that mechanically.
