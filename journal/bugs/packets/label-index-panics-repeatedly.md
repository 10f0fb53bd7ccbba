# A panic in the index of port names repeated with every query

**Found by** a reviewer, with an injected panic. Each further name query of that tenant rebuilt the shard's port table: 0.25 s under the write lock for 600,000 ports.

**Cause.** The rebuild forgot which tenants had asked for an index, so the next query asked again. It also blamed the first tenant of the step, which may not be the one at fault.

**Fix.** The tenant at fault gets no index until the shard's next snapshot. A small tenant's names still resolve, by a scan. A quarantine was rejected, because it would stop the tenant's packets on every gateway that is asked.

**Test.** `TestLabelIndexThatHasPanickedIsNotRequestedAgain`.

**Cost.** None.
