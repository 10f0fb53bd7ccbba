# Terraform deleted a port and then refused its replacement

Found by a model testing the clients. A malformed subnet name beside `addresses` passed the plan.

**Cause.** The plan validated in an empty catalog, which stopped at the first address, and ignored every refusal that depends on state.

**Fix.** A replacement is tested on the cluster with a dry run of the deletion and the creation. Subnets, tenants, next hops and freed addresses that its dependencies in the same plan provide are left out of that test. A port's replacement within its tenant may have no unknown attribute. The cluster can still change between a saved plan and its application, and a token that may not write tests nothing.

**Test.** `TestInvalidReplacementDeletesNothing`.

**Alternatives and mistakes.** One atomic write would close the remaining interval, but Terraform would show it as an update, and `prevent_destroy` would not apply.

**Cost.** Two dry runs for each replacement. Some plans need two steps with `-target`.
