# Each change of a write quota refilled its burst

**Found by** a model testing the fixes: 154 writes in 6.5 s, against 44 at a2b6ac0.

**Cause.** To end the debt that a lowered quota left, an earlier fix gave the tenant a new, full token bucket.

**Fix.** The new bucket starts with the used tokens of the old one, in proportion if it is smaller, and without a debt.

**Tests.** `TestChangeOfAQuotaDoesNotRefillItsBurst`, `TestLowerQuotaKeepsTheUsedShareOfItsBurst`. The fix has no cost.
