# `apply` ignored the edit after a retry

Found by a model testing the fixes of the clients. The edited port was kept as another writer's change. The fix for retries had introduced this.

**Cause.** A retry that found its write in the audit log saved no baseline.

**Fix.** It saves one, in which the ports of later writes count as changed.

**Test.** `TestApplyBesideOtherWriters/EditAfterARetry`.

**Cost.** None.
