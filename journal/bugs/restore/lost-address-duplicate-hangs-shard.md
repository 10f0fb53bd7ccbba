# A duplicate of a lost public address hung a shard

An independent tester recovered a cluster so that a tenant's address showed `lost`, and created a replacement, for which the pool returned the same IP address.
Two NATs then shared it. The search for a free block never ended, on every controller and in every replay.

Blocks are counted by IP address, so the count of the second NAT exceeded its capacity, and the search relied on equality. It now tries each block once.
A creation that would duplicate an IP address is refused, and names the lost address to delete. That is part of feature version 6, and before it of the dry run that precedes a reservation.

The test is `TestTenantCannotHaveAnIPAddressTwice`. A creation now scans the tenant's public addresses, and a tenant may have to delete a lost one first.
