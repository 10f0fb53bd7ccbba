# A second restore repeated port generations

A model reading the code suspected it, and `TestRestoreRepeatsNoPortGeneration` showed it. Generations jump to the epoch in seconds, so a port that has moved more than
once per second since one restore is ahead of the next.

| Option | Assessment |
|---|---|
| A faster unit | 32 bits would last a few years. |
| A random jump | Makes the ordinary case, which is certain, only probable. |
| An epoch in the future | A following restore could choose a lower one. |
| Wait for the clock | Chosen. |

`cluster restore` reads the generations in `--revocations-from`, and waits up to a minute. Beyond that it names the safe time and continues, because the cluster is down.
It costs one load of the directory's tenant shards, unless that is from the first epoch. A recovery, and a shard of which no directory is named, can still repeat one.
Without the discarded disks no number is known to be above theirs, unless moves were limited to one per second.
`TestKnownIssueEpochRepeatsTheGenerationsOfAPortThatOutranTheClock` is expected to fail.
