# `apply` of an export recreated a deleted tenant

Found by a model reviewing the code. It also changed a later tenant of the same name if that looked alike.

**Cause.** An absent tenant skipped all conflict checks.

**Fix.** If the export's tenant ID is not the current one, `apply` asks whether that tenant was deleted, and then refuses. A copy under another name still works while the original exists.

**Test.** `TestApplyBesideOtherWriters/ExportOfDeletedTenant`.

**Cost.** Restoring a deleted tenant from its export needs `--force`. So may an export of another cluster, whose tenant ID can look deleted.
