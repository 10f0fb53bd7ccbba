# Heavy tenants could delete everybody's audit records

[The audit store's design](../../decisions/audit-store.md) left this open: a full store deleted its oldest hour, whoever had filled it.

The first fix singled out one tenant with over a quarter of the store, measured by the tables that held only its records. Four equally heavy tenants escaped it.

A full store now measures its tenants, takes the largest that together hold a quarter, and deletes their oldest hour. A tenant thus loses records only once all larger ones together have less than a quarter.
Small hours of a tenant are summed, and Pebble estimates large ones; a stored count would have needed a migration. Nothing is deleted while only a compaction is outstanding.

The measurement takes the largest hours first, and ends after two million steps. If it ends early and over one tenant in twenty is among the largest, none stands out, and everybody's oldest hour is deleted.
The export reports the deleted time as incomplete in both cases.

A model testing that version saw a store exceed its limit and fill a small disk. It deleted only a quarter of one hour a minute, and freed no table that had other tenants' records.
The size is now checked every 10 s, each deletion compacts its hour, and deletions repeat every second until the store fits.

The tests are `TestHeavyTenantIsFoundAmongMoreTenantsThanAreMeasured`, `TestTenantThatFillsTheStoreLosesOnlyItsOwnEntries` and `TestSeveralHeavyTenantsExpireNoEntriesOfOthers`. The cost is that measurement and the compaction, for each deletion. It was not timed on a store of 64 GiB.
