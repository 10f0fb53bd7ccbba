# Terraform refused to renumber a subnet, and emptied a tenant that it could not replace

Found by a model testing the clients. A new name and an unrelated prefix for a subnet with two ports were refused, although a2b6ac0 accepted them. Replacing a tenant that had a port outside Terraform deleted all managed resources, and then failed.

**Cause.** Both changes succeed only if the plan deletes everything in the subnet or tenant. Terraform plans one resource at a time, dependencies first, and signals no end, so no resource's plan can know that. The subnet's check assumed the worst, and the tenant had none.

**Fix.** A plan records each deletion as an empty file in `.terraform/fathom-deletions`. A replacement's private state names that record, and the tenant or subnets that must become empty. Before the first deletion, the apply lists their resources, and refuses if one is not recorded. The same check covers a replaced subnet, and a removed one that a new subnet overlaps.

**Tests.** `TestSubnetIsRenumberedWithAllItsPorts`, `TestRemovedSubnetWithAnUnmanagedPortDeletesNothing`, `TestReplacedTenantWithUnmanagedResourcesDeletesNothing`.

**Alternatives and mistakes.** At first, creating a tenant of the same name in another cluster blocked a replacement (`TestTenantOfAnotherClusterBlocksNoReplacement`). Replacing the subnet was tried, and lost the managed ports beside an unmanaged one. Letting a port's plan wait for the others needs a timeout, and would refuse valid plans with `-parallelism=1` or with dependencies between the resources.

**Later finds.** A model testing this fix found six more cases, which those tests now include. Creations had counted as deletions, to cover tainted resources; that hid an unmanaged namesake, and still missed tainted subnets and ports. A tainted resource is now one that is refreshed and then planned only as a creation. Every replaced port checks all subnets that the plan deletes in its tenant, and one that names no subnet checks all changed ones. The plan counts the new ports that name a changed subnet.

**Redesign.** [One validation of the whole plan](terraform-plan-validation.md) has replaced this record and its conditions, and states the cost.
