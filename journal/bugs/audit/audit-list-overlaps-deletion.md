# An audit list by name included its tenant's deletion

**Found by** a model checking a history of five controllers, once in five runs, during a slow disk. `ListAuditRecords` overlapped the deletion of its tenant, and returned the
record of that deletion. A linearizable read would omit the record or not find the tenant.

**Cause.** The name is resolved first, and the store is read later, without the shard's lock.

**Fix.** A deletion above the version at which the name was resolved is omitted. The list is then the state just before that deletion, which is within the call.
Omitting every later version would have given a busy tenant empty first pages.

**Test.** `TestAuditListOmitsADeletionThatFollowsTheLookupOfItsTenant`.

**Cost.** None.
