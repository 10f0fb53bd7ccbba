# A stalled credentials disk let a rollback go unnoticed

**Found by** the model that [saved each acknowledgement](old-disks-after-power-loss-reissue-version.md) beside the credentials. If that disk stalled or failed, the controller answered without
the record. A rollback of all data directories in the next 250 ms, before the other servers' periodic saves, was then silent.

**Cause.** One disk was asked, and it must not stop the writes.

**Fix.** If the save fails or has run for 50 ms, the controller asks the other voters of the entries' shards to save them, and answers after the first success. A start after a rollback
needs every voter's report, so one copy is enough.

| Option | Assessment |
|---|---|
| Wait for the disk | One controller's fault would stop every write through it. |
| Always save on a peer too | A round trip more for each write. |
| Ask peers after a delay | Chosen. |

**What is left.** If no voter of a shard can write there within 250 ms more than the commit took, or the others run an earlier release, the write is acknowledged without the record. Refusing it would
stop clusters whose credentials directories are all read-only, which earlier releases served. `TestKnownIssueWriteIsAcknowledgedAlthoughNoCredentialsDiskRecordsIt` shows that.

**Test.** `TestPeerSavesAnAcknowledgementIfTheCredentialsDiskDoesNot`.

**Cost.** While that disk is slow, writes through its controller take one more round trip, and each other voter makes one more synchronous write per batch.

**Checked** by a model that did not write this. What is left is a choice of availability, not an impossibility. Three options remain, and none is small and safe:

- Answering with an unknown outcome closes the gap, but stops all writes on read-only credentials directories, which a2b6ac0 serves.
- Asking the witnesses to save the entries needs a new call on their links, and leaves the case in which their disks fail too.
- Requiring `cluster confirm` at a cold start on an unwritable directory misses a fault that has ended by then.
