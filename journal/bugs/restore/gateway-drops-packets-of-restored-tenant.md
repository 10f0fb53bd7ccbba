# A restored tenant's first packets could be lost

**Found by** the [checker's model of restores](../../measurements/checks-that-missed-bugs.md), in one of six runs of `TestRestoreUndoesMovesAndDeletions`. A restore brought back a deleted tenant. Its flow lost four packets
in the 20 ms after its host had reported the new epoch.

**Cause.** A second failing run counted them as `tenant_deleted`. A gateway that was still in the previous epoch knew the tenant as deleted at every version, and dropped its packets instead of holding them.

**Fix.** A packet states no epoch, but a restore raises each version to the new one. A gateway holds a deleted tenant's packet whose version could be that of an epoch one second after its own, or later.

**Test.** `TestGatewayOfThePreviousEpochHoldsPacketsOfARestoredTenant`.

**Cost.** If a tenant has a million changes after a restore and is then deleted, its last packets are held for 2 s and count as `hold_timeout`.
