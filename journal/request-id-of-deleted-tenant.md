# A new tenant could not use a request ID of its deleted namesake

[An earlier fix](library-contracts.md) left this open. Request IDs are scoped by name, because a creation has no tenant ID yet and the retry of a deletion has none any more.

From feature version 4, such a request is retained under a key that includes its content, and a second record marks the ID as used by the new tenant. A key with only
the tenant's ID would not be found by the retry of a deletion. An operator's identical request remains a retry, since it cannot be told from one.

The test is `TestTenantCanUseTheRequestIDsOfItsDeletedNamesake`. The mark takes 35 bytes.
