# Lowering a write quota locked the tenant out

**Found by** a model testing the core. After the quota fell from 20,000 to 5 writes/s under load, the tenant and the operator were still refused 20 s later.

**Cause.** Each controller charged the writes in flight, admitted under the old quota, to the new token bucket, whose debt had no bound.

**Fix.** The debt is at most what the four other replicas can admit at once under the current quota.

**Test.** `TestWritesUnderAHigherQuotaDoNotLockOutTheTenant`.

**Rejected.** A bound of one burst would let a tenant that alternates between controllers exceed its quota lastingly.

**Cost.** The tenant can still be refused for 8 s.
