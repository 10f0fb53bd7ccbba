# A restarted controller caught up at a few entries per second

**Found by** a model testing the core. About one start in four with a backlog of 3 MiB per shard was not ready after 15 s.

**Cause.** The probe that followed a rejection was large, and so left without entries. Its repetitions after each heartbeat had one entry. The leader continued from the
answer to the first, when the follower had already committed that entry. Raft ignores an append that starts below the commit index, so the rest of the backlog was rejected,
and each cycle gained one entry.

**Fix.** Every copy of a probe has the same length: the first entry, or none if that is large. That covers a restart, a pause and a move alike.

**A wrong guess.** From reading the code, I blamed something else: appends that were still queued when a rejection arrived were taken for probes. A unit test confirmed that
defect, and the leader now sends them first. The original case still failed, and only a trace of the messages showed why.

**Test.** `TestAppendsToAReturnedFollowerMakeProgress` checks both.

**Cost.** The leader looks up the follower's state for each append of several entries. A follower with a short backlog needs one more round trip.
