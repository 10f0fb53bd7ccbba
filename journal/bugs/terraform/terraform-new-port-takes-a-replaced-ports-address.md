# A new Terraform port took the address of a port that was being replaced

**Found by** a model testing the clients. One plan renamed four ports with fixed addresses, and added 20 that allocate. In 3 of 20 trials a renamed port was deleted, and a new one took its address. a2b6ac0 did that in all 20.

**Cause.** If the [dry run of an allocation](terraform-plan-validation.md) met no requested address, the write allocated again, and a deletion could free one in between. An allocation that began before the validation could also end after it.

**Fix.** The write always requests the addresses of its dry run, and selects again if another writer has taken them. The validation waits for the allocations in progress, and delays later ones until it has its result.

**Test.** `TestAllocationAvoidsARequestedAddressThatIsReleasedMeanwhile`. The second window has none.

**Cost.** New ports wait for the validation's listing.
