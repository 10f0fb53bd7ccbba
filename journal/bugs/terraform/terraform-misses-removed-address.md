# Terraform missed a removed address

Found by a model testing the clients. After another writer removed an allocated address, the plan said "No changes".

**Cause.** Subnets were checked only when the attribute changed.

**Fix.** Every plan checks them. The apply finds a free address with a dry run, and updates the port in place. The private state remembers removed addresses, so that a requested address in the same subnet hides no loss.

**Test.** `TestPortKeepsItsIDAndTheAddressesOfItsSubnets`.

**Correction.** A model testing this fix found that concurrent updates selected the same address. They now take turns (`TestConcurrentUpdatesAllocateDifferentAddresses`).

**Cost.** One read for each subnet of each port with `subnets`, in every plan.
