# A Terraform route adopted a recreated next hop

Found by a model testing the clients. A saved plan routed to another writer's port of the same name.

**Cause.** The provider sent only the name part of the next hop's `id`.

**Fix.** The write has the new field `expected_next_hop_id`. Before feature version 4, the provider reads the port and makes the write conditional on the tenant's version.

**Test.** `TestRouteDoesNotAdoptARecreatedNextHop`.

**Alternatives and mistakes.** The tenant's version alone would fail that way for good.

**Cost.** One API field. Before finalization, the write can fail in a very busy tenant.
