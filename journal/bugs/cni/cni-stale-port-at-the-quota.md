# CNI could not replace a stale port at the tenant's quota

**Found by** a model testing the clients. `ADD` with `subnets` and a requested address failed with `the tenant has reached its quota`, although one of the ports was the container's own stale one. a2b6ac0 replaced it.

**Cause.** The dry run that finds a subnet's address created an additional port.

**Fix.** If that dry run exceeds a limit and the container has a port, it is repeated with that port's deletion.

**Test.** `TestDeletion/StalePortIsReplacedAtTheQuota`.

**Cost.** One more read for a full subnet.
