# Audit losses from before the upgrade were never reported

[The audit store's design](audit-store.md) left this open: stores of c72763b do not know their gaps, and their union was taken as complete.

After that merge, each store now counts its records against every tenant's version, and reports a loss if one is missing. That costs one pass over the store.
Reporting a possible loss always would have failed every full export of an upgraded cluster. The test is `TestLossFromBeforeTheCoverageIsReported`.

No evidence remains of lost records of shard 0 or of deleted tenants, and of a tenant that has been restored only the first is checked. A cluster that a2b6ac0 has already merged is not checked again.
