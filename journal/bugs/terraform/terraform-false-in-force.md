# Terraform reported `in_force` without a wait

Found by a model reviewing the code. It was true after an import, after drift, and after an update with an unknown outcome. A replaced port was in force while its old host was pending.

**Cause.** Without a stored version nothing was awaited, a discarded version counted as in force, and a new port waited only for its own host.

**Fix.** In those cases the provider waits for the tenant's version as read after the resource. Every wait covers the whole tenant.

**Test.** `TestInForceCoversEveryHost`.

**Cost.** While one of the tenant's hosts is down, creating a port takes 2 s and gives a warning, as other changes do.
