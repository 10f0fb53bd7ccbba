# A restored cluster never started after many new tokens

**Found by** a model testing the operator's tools, with 7,500 host tokens of 64 tenants each that were created after the backup.

**Cause.** What `--revocations-from` collects is part of the hello between controllers, and of the entry that starts the epoch. Both were limited to 32 MiB.

**Fix.** Above 8 MiB it follows the hello in chunks, and only until the epoch has started. A batch of entries may have 1 GiB. Host tokens are no longer carried over at all.
The other messages are bounded: commands by 8 MiB, and snapshots, backups and the feed by their chunks. [Answers to calls](../api/remote-answer-exceeds-its-limit.md) were not.

**Test.** `TestEpochStartsWithPayloadsAboveTheFrameLimit`. It takes about 10 s, but 49 to 57 s when eight copies run under the race detector, and once missed its 30 s limit there.
That limit now applies only without the detector.

**Cost.** A controller of an earlier release cannot take part in a start with over 8 MiB of revocations.
