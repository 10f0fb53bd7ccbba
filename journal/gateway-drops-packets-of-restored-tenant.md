# A restored tenant's first packets can be lost

**Found by** the [checker's model of restores](checks-that-missed-bugs.md), in one of six runs of `TestRestoreUndoesMovesAndDeletions`. A restore brought back a deleted tenant. Its flow lost four packets
in the 20 ms after its host had reported the new epoch.

**Probable cause.** A gateway that is still in the previous epoch knows the tenant as deleted, and drops its packets instead of holding them.
`TestKnownIssueGatewayOfThePreviousEpochDropsPacketsOfARestoredTenant` shows that decision, and is expected to fail. The drop counters of the run were not read.

**Open; no fix was built.** A packet states a version but no epoch, and a gateway does not keep a deleted tenant's last version, so it could only guess from the version's size.
Until that is fixed, the end-to-end test does not declare its restore, and only the verdict on isolation counts after it.
