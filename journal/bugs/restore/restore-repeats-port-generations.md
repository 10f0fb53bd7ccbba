# A second restore repeated port generations

A model reading the code suspected it, and `TestRestoreRepeatsNoPortGeneration` showed it. Generations jump to the epoch in seconds, so a port that has moved more than
once per second since one restore is ahead of the next.

| Option | Assessment |
|---|---|
| A faster unit | 32 bits would last a few years. |
| A random jump | Makes the ordinary case, which is certain, only probable. |
| An epoch in the future | A following restore could choose a lower one. |
| At most one move per second after an epoch | Needs no discarded disk, but refuses valid moves, most of all right after a restore. |
| Wait for the clock | Chosen, for up to a minute, because the cluster is down. |
| Pass the generations on | Chosen from feature version 4. |

`cluster restore` and `cluster recover` read the generations in `--revocations-from`. The [ledger](restore-invents-revocations.md) keeps each tenant's highest if that is ahead of the
clock. A controller puts it into each move, and a port that predates the epoch continues above it. One value for the cluster would have put every moved port ahead of the clock.
Only a restore waits. The recovery's test is `TestRecoveryRepeatsNoPortGenerationOfALostDisk`.
It costs one load of the directory's tenant shards, unless that is from the first epoch.

**Open,** because that limit on moves was rejected: generations that only lost disks held. The jump then depends only on the backup and the clock, so it must grow at least as fast
as a port can move. At the default quota of 5,000 writes a second, 32 bits would last ten days. `TestKnownIssueEpochRepeatsGenerationsThatOnlyLostDisksHeld` is expected to fail.

A later review found no small fix either. Two restores of one backup, one second apart and without a disk in common, have the same input except for that second. So one of these must hold:

| Condition | Why it was not built |
|---|---|
| A second is worth as many generations as a port can use | See above. Even 8 a second would use the remaining range in ten years, and only move the threshold. |
| A port cannot get ahead of the clock | A refusal takes a few lines, but if the restoring machine's clock was an hour ahead, no restored port could move for that hour. Counting from the epoch's start instead still refuses a move and its reversal in the first second, and a write with several moves. Delaying the move would hold its tenant's other writes. |
| Something else remembers the generation | Witnesses would need a new record before each such move. Hosts know only their own ports, may be down, and connect after the first moves of the new epoch. |
| Generations are wider | They are 32 bits in the API and in each packet's header. |
