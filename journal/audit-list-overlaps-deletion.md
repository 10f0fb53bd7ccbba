# An audit list by name included its tenant's deletion

**Found by** a model checking a history of five controllers, once in five runs, during a slow disk. **Open, and not reproduced.**

`ListAuditRecords` overlapped the deletion of its tenant, and returned the record of that deletion. A linearizable read would omit the record or not find the tenant.

**Cause.** Not confirmed. The name is probably resolved before the deletion, and the store read after it.

No fix was tried, and no test shows it.
