# A blocked log dropped audit records

**Found by** a model reviewing [the queue for a blocked log](../api/blocked-log-stops-daemon.md), and reproduced by the test. Backups, issued certificates and changes of membership are
recorded only in the controller's log. Once 4,096 records were waiting, those were dropped like any other.

**Cause.** The queue did not tell them apart. As a twin, the number of dropped records was written only when the queue was empty, which a slow log under load never is.

**Fix.** A record with the message `audit` that does not fit is kept in a second buffer. That buffer and the count are written when the queue is empty, after every 4,096 records,
and before an exit.

**Rejected.** Blocking the call, as a2b6ac0 does, would let a hanging disk stop a revocation before its barrier. Putting these calls into shard 0 needs a new log entry.

**Tests.** `TestBlockedLogDropsNoAuditRecord`, `TestSlowLogReportsItsLossBeforeTheQueueIsEmpty`.

**Cost.** Up to 64 MiB while the log is blocked, beyond which audit records are dropped and counted too. They can appear out of order, with their own times.
A controller that ends while its log is blocked still loses them.
