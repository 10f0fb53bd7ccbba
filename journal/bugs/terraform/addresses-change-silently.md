# Terraform kept a released public address, and released a port's address

An independent tester found both.

A public address that another writer had deleted, and that an apply created again while a host was pending, kept its former `address` in the state. The recreation reset a
hand-written list of attributes, which lacked those of the newer kinds. It now resets every computed attribute that has no configured value and no default. A refresh takes an
attribute that cannot be configured from the cluster, which repairs such states. The test is `TestAbsentPublicAddressAndBalancerGetTheirNewAddress`.

A subnet's rename counted as a change of a port's `subnets`, which releases its addresses in other subnets. The port's private state now has the IDs of its subnets, at the cost of
one read for each after a write. Inferring a rename from the port's addresses was rejected, because a rename together with a switch of subnets looks the same.
The test is `TestRenameOfASubnetKeepsThePortsOtherAddresses`.
