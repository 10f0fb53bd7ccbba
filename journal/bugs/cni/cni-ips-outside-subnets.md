# CNI ignored `subnets` beside requested addresses

Found by a model reviewing the code. A container could request an address in any subnet of the tenant.

**Cause.** The request replaced the list.

**Fix.** `ADD` checks the addresses before it attaches the port, and otherwise deletes the port and fails. A host token cannot read subnets, so a dry run finds an address of each, which the agent's prefix must contain. Subnets of a family without a requested address still allocate one; the first fix missed that.

**Test.** `TestCNIPluginMatchesTheInterface/RequestedAddressIsInTheSubnets`.

**Correction.** A model testing this fix found that any full subnet failed the dry run. The refusal's prefix now serves instead (`TestDeletion/RequestedAddressReplacesAPortInAFullSubnet`).

**Cost.** One dry run for each subnet. A refused request makes two tenant versions.
