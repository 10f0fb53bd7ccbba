# One tenant could delete everybody's audit records

[The audit store's design](audit-store.md) left this open: a full store deleted its oldest hour, whoever had filled it.

A tenant with over a quarter of the store now loses its own oldest hour first. Its size is that of the tables that hold only its records, which Pebble knows
without a read; a count per tenant would have needed a migration. Four or more equally heavy tenants still cause the deletion of everybody's oldest hour.
The export reports the deleted time as incomplete in both cases. The test is `TestTenantThatFillsTheStoreLosesOnlyItsOwnEntries`.
