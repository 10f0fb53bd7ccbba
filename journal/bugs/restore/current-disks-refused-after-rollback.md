# The current disks were refused after a start on old ones

**Found by** a model testing the operator's tools. All controllers started on images from before a tenant's write, with no command of shard 0 in between. The tenant's shard refused, as it should.
When the current disks were back, shard 0 refused those. `cluster recover` on them kept the write.

**Cause.** Shard 0 lacked nothing on the old disks, so it served and committed in a new term. The current disks lack those entries, which could be revocations.

**Why it is open.** Shard 0 would have to wait until every tenant shard has proved its disks. One shard without a quorum would then block every revocation and fence after a cold start.

**Test.** `TestKnownIssueCurrentDisksAreRefusedAfterTheSystemShardServedFromOldOnes` is expected to fail.
