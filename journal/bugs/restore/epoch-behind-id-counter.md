# A restore misjudged IDs that were ahead of the clock

[The ID counters' design](../../decisions/id-counters.md) left this open. After a leader's clock had been ahead, IDs exceeded the next epoch and counted as created in it. Their ports'
generations did not jump, and waits ignored their hosts. An imported operator token could also be above the token counter, which unsorted the table.

From feature version 4, an epoch lists every existing host as pending, tenant shards record their counter at its start, and the token counter passes imported tokens.
Raising the epoch above the counters was rejected: a later restore without those disks would choose a lower one, and could not start.

The tests are `TestEpochBehindTheIDCounterTreatsEveryHostAndTokenAsOlder` and `TestGenerationJumpsAlthoughTheIDCounterIsAheadOfTheEpoch`. The cost is one field per snapshot.
