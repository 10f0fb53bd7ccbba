# A discarded record looked saved after a restore by release 4

A check of restores found 13 discarded records of deleted tenants with the status `saved`. Release 4 drops a shard's lineage, and only a tenant that still exists has the version gaps that replace it.

A lineage that does not begin with epoch 0 is now known to be incomplete. An earlier record is `unconfirmed`, unless its tenant's version gaps decide it.
The test is `TestEntryBeforeTheLineageIsUnconfirmed`. In such a cluster, the export also shows that status for saved records of deleted tenants and of shard 0, and for those of a shard that the answering controller lacks.
