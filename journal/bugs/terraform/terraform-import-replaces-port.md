# Terraform replaced an imported port that matched

Found by a model testing the clients. A port with `addresses` and `subnets` got a new ID and MAC.

**Cause.** An import puts all addresses into `addresses`. The plan dropped those that the configuration lacked, and then found no address in the subnet.

**Fix.** A dropped address in a configured subnet moves to `allocated_addresses`. White space around a name no longer replaces a resource.

**Test.** `TestPortKeepsItsIDAndTheAddressesOfItsSubnets`.

**Later finds.** An address that a later edit replaced stayed as an allocated one. It now stays only if the subnet needs it (`TestRequestedAddresses`).

**Cost.** None.
