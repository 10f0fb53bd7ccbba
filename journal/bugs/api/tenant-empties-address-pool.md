# Any tenant could empty an address pool for a day

An independent tester found two ways, without a fault. One write that created and deleted an address 254 times put 254 addresses into quarantine. And each of several
competing writes, or copies of one, left an address there that no tenant had ever held.

| Cause | Fix |
|---|---|
| The controller raised the reservation's quota to the number of creations, so that the tenant's own check would give the error. | The reservation has the real quota. If it fails, a dry run without a limit looks for the clearer error. |
| The reconciler could not tell an unused reservation from a deleted address. | A tenant shard keeps the highest 16,384 reservation IDs that a version has had. Any other is undone: a free address is free again, and one from the tenant's own quarantine keeps its earlier release time. |
| Unused reservations blocked the pool for 2 s, and others were refused for good meanwhile. | A write returns them before it answers. A lack of addresses is only a delay while the tenant has reservations that it does not hold. |
| The limit applied to each pool, and ignored the reservations of a write that creates the tenant. | It counts all of them. |

Trusting only the write's own result was rejected, because a cancelled call or a crashed controller would still leave a quarantine. A reservation from before feature version 6,
or from an earlier epoch, counts as held: its shard has no record, or may have lost it.

The tests are `TestRandomWritesBlockOnlyHeldAddressesUpToTwiceTheQuota`, `TestWriteCannotRaiseItsOwnLimitOfAddresses`, `TestLimitOfAddressesSpansThePools`,
`TestUnusedReservationReturnsItsAddressToTheEarlierState` and `TestShardRemembersTheReservationsThatATenantHasHeld`.

Costs: only the first fix works before finalization. A shard's snapshot grows by up to 150 kB, and a write that loses a race takes a third commit. A tenant whose quarantine
in other pools has reached its limit is refused. Reuse therefore begins at the quota if there are several pools.
