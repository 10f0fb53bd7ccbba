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
