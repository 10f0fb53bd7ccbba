# Terraform deleted a port and then refused its replacement

Found by a model testing the clients. A malformed subnet name beside `addresses` passed the plan.

**Cause.** The plan validated in an empty catalog, which stopped at the first address, and ignored every refusal that depends on state.

**Fix.** A replacement is tested on the cluster with a dry run of the deletion and the creation. Subnets, tenants, next hops and freed addresses that its dependencies in the same plan provide are left out of that test. The deletion repeats that dry run first. A port's replacement may have no unknown attribute but its tenant; in a new tenant, planned subnets must have its addresses. The cluster can still change between the deletion and the creation. A plan whose token may not write gets no dry run.

**Test.** `TestInvalidReplacementDeletesNothing`, `TestReplacementInANewTenantIsValidated`.

**Alternatives and mistakes.** One atomic write would close the remaining interval, but Terraform would show it as an update, and `prevent_destroy` would not apply.

**Correction.** A model testing this fix found two more triggers. A tainted port is planned only as a creation, so an existing port of the same name now marks a replacement (`TestTaintedPortIsValidated`). A planned subnet that the replacement needs gets its own dry run, in which conflicts with resources that the plan deletes are ignored (`TestReplacementIsValidatedWithItsSubnet`).

**Later finds.** A renamed subnet was replaced, which failed for a port outside Terraform after the managed ports were deleted. It is now renamed in place if the name is free (`TestSubnetInUseIsRenamed`); doing that always deleted a port in an exchange of names (`TestSubnetsExchangeTheirNames`). A refused deletion left its dry run in the state, which blocked `destroy` until every plan cleared it (`TestRefusedReplacementDoesNotBlockADeletion`). Two ports that request one address are refused in the plan (`TestRequestedAddresses`). [Renumbered subnets and replaced tenants](terraform-renumbered-subnet.md) have their own entry.

**What cannot be fixed.** A cordon between the deletion and the creation still leaves no port (`TestFailedReplacementKeepsThePort`, expected to fail). Terraform replaces with two calls. Once `Delete` has succeeded, it forgets the port, runs any other resources, and may never call `Create`. So `Delete` has three choices. It can delete, and then any later refusal, outage or interrupt leaves no port. It can keep the port for `Create` to replace atomically, and then a port that was reported as destroyed keeps running outside the state. Or it can create the successor at once, before the resources that this depends on, such as a deny rule, and again outside the state. The last two are wrong answers; the first reports its error, and the next apply creates the port. Planning an update instead would not cover `-replace`, a taint or a new tenant, which are replacements by Terraform's decision or span two shards.

**Cost.** Three dry runs for each replacement, and a read for each new port. Some plans need two steps with `-target`.

**Redesign.** These checks caused regressions, and [one validation of the whole plan](terraform-plan-validation.md) replaced most of them.
