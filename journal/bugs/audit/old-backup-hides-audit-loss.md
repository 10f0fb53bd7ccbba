# The restore of a backup of c72763b hid the loss of audit records

**Found by** a model testing the operator's tools. After a restore on empty disks, the export was empty and exited with 0, until `cluster finalize`.

**Cause.** That backup has feature version 2, at which stores do not record their gaps.

**Fix.** At that version, a tenant's list is incomplete if no store has the tenant's creation. In a later epoch, an export makes that check for the oldest tenant of each local shard, and names the epoch's time.

**Test.** `TestMissingCreationRecordShowsALossWithoutCoverage` covers the check; the export was verified only with the finder's script.

**Cost.** Up to one query per shard for the first page of such an export. A backup without tenants shows no loss until finalization.
