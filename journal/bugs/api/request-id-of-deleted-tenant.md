# A new tenant could not use a request ID of its deleted namesake

[An earlier fix](../../decisions/library-contracts.md) left this open. Request IDs are scoped by name, because a creation has no tenant ID yet and the retry of a deletion has none any more.

From feature version 4, such a request by a token of the new tenant is retained under a key that includes its content, and a second record marks the ID as used by that tenant.

The first version allowed an operator the same, if the content differed. A model testing that change found that the retry of `apply`, which plans again, then changed the
recreated tenant. Only a token that cannot have sent the earlier request is now exempt.

The tests are `TestTenantCanUseTheRequestIDsOfItsDeletedNamesake` and `TestOperatorCannotRepeatARequestIDInARecreatedTenant`. The mark takes 35 bytes.
