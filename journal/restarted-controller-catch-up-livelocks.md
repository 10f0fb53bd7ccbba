# A restarted controller caught up at a few entries per second

**Found by** a model testing the core. About one start in four with a backlog of 3 MiB per shard was not ready after 15 s.

**Cause.** The leader removes the entries from a large probe, and took every append for a probe if the follower was in the probing state when the append was *sent*. An
acknowledgement and an outdated rejection often arrive in one batch. The first made the library produce the whole backlog, the second started probing, and all of those
appends then left without entries. The follower acknowledged the first and rejected the others, which repeated the batch.

**Fix.** The leader sends what is queued before it handles a rejection, so an append is judged by the state that produced it. That covers a restart, a pause and a move alike.
The finder had tried keeping one entry in each stripped append. That leaves the rejections, and repeats an entry of 8 MiB at every heartbeat.

**Test.** `TestAppendsKeepTheirEntriesAfterAnOutdatedRejection`.

**Cost.** None on the write path: rejections occur only while a follower catches up.
