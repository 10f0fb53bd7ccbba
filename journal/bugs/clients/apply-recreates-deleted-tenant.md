# `apply` of an export recreated a deleted tenant

Found by a model reviewing the code. It also changed a later tenant of the same name if that looked alike.

**Cause.** An absent tenant skipped all conflict checks.

**Fix.** If the export's tenant ID is not the current one, `apply` asks whether that tenant was deleted, and then refuses. A copy under another name still works while the original exists.

**Test.** `TestApplyBesideOtherWriters/ExportOfDeletedTenant`.

**Correction.** A model testing this fix found that a tenant's token could no longer apply another tenant's export, because a denial counted as a deletion. Accepting every denial let a successor's token apply the deleted tenant's export. A denial now counts only for an older ID in the same shard (`CopyWithTenantToken`), so such a token needs `--force` to copy an older tenant of its own shard.

**Cost.** Restoring a deleted tenant from its export needs `--force`. So may an export of another cluster, whose tenant ID can look deleted.
