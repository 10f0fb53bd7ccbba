# A requested address left a container without the other family

An independent tester requested an IPv4 address in a dual-stack tenant, without `subnets`. The container got no IPv6 address, since the plugin added the other family only from configured subnets.

A host token cannot read subnets, so the plugin now takes that address from a dry run of the default allocation, and repeats both calls if another port takes it first.
That costs one dry run for such an `ADD`. The test is `TestDeletion/RequestedAddressKeepsTheOtherFamily`.
