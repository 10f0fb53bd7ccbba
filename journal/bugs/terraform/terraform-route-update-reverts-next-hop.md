# A Terraform update of a route's prefix reverted its next hop

**Found by** a model testing the clients. A saved plan changed only the prefix, and its apply undid an operator's change of the next hop to `drop`.

**Cause.** The update sent every attribute.

**Fix.** It sends the changed ones, as for other resources.

**Test.** `TestRouteUpdateChangesOnlyItsPlannedAttributes`.

**Cost.** None.
