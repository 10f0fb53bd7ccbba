# Which tests fail on the second release

A test that never failed may assert nothing. Each test below was copied into the source of c72763b and run there, with the result in the last column. All pass today.

Adaptations: the Raft tests ran without witnesses, the CNI and host token tests with the scheduler token that the release documented, and the audit store's test without its assertions about gaps.

## Lost and old disks

| Fault | Test | At c72763b |
|---|---|---|
| All replicas of a shard are erased | `TestShardWithOnlyErasedReplicasDoesNotServe`, `TestLostHistoryReissuesNoID` | The shard serves, and IDs repeat. |
| The only copy of a restore is erased | `TestEpochWhoseOnlyCopyIsErasedDoesNotServe` | An empty cluster serves. |
| An image from before growth | `TestFirstMemberOnAnImageFromBeforeGrowthDoesNotServe`, `TestControllerOnAnImageFromBeforeGrowthDoesNotServe`, `TestSurvivorsOnImagesOfTheirRecoveryDoNotServe` | A minority acknowledges a write. |
| Removed controllers on old images | `TestReplacedMembersOnOldImagesDoNotServe` | They acknowledge writes and serve stale reads. |
| A removed controller's certificate | `TestRemovedControllerIsRevokedAndCanBeAddedAgain` | It is not revoked. |
| A learner ahead of the voters | `TestLearnerAheadOfRolledBackVotersAdoptsTheirLog` | The leader panics. |
| Each disk is erased in turn | `TestAuditRecordsSurviveErasingEachDiskInTurn` | 12 of 43 audit records remain. |
| The audit store's disk fails | `TestFailedDiskBoundsMemoryAndLeavesAGap`, `TestSnapshotOutlastsAFailedAuditStore` | It holds 401 MB, against a limit of 136; the shard's snapshot fails. |

Two of the Raft tests at first failed only on their expected message: they had tried their write while the controller was still starting. They now wait for the refusal first. With a delay of 1 s
in its place, the release saved the write.

## Wrong answers

| Fault | Test | At c72763b |
|---|---|---|
| Terraform with a host down | `TestRetriesAreHarmlessWhileAHostIsDown`, `TestNextApplyWaitsAgainForADeletion` | The saved creation and the saved deletion fail. |
| Replacing a tenant; a reused name | `TestOnlyPlannedResourcesAreDeleted`, `TestResourceThatTookTheNameIsUntouched` | The rule vanishes; the other tenant is deleted. |
| An unknown provider configuration | `TestUnknownProviderConfigurationIsRefused` | It is accepted. |
| Effects that a plan omits | `TestPlanShowsEveryEffect` | All five cases fail. |
| An agent of the first release | `TestAgentOfTheFirstReleaseIsRefused` | It gets its ports. |
| A lowered rate limit; fragments | `TestChangedRateLimitAppliesAtOnce`, `TestRateLimitAdmitsWholeDatagrams` | No packet passes for 1 s; parts of all 2,000 datagrams pass, instead of 1,015 whole ones. |
| A truncated export; successive edits | `TestApply` | The first is applied, and the second edit refused. |
| The CNI token | `TestHostTokenReachesOnlyItsPorts` | It deletes another tenant's port. |
| CNI verbs | `TestCNIPluginWithoutItsAgent`, `TestCNIPluginCollectsOnlyGarbage`, `TestCNIPluginConnectsContainers`, `TestCNIPluginWithoutAQuorum`, `TestCNIPluginInAChain` | A port leaks; live ports are deleted; `CHECK` misses a deleted route, and `CNI_ARGS` are ignored; `STATUS` succeeds; `prevResult` is dropped. |
| A move while frontends stall | `TestMoveDuringAStallOfEveryFrontendLosesNoPacket` | 410 packets are dropped. |
| A frozen disk | `TestFrozenDiskStopsNoPacket` | No ping is answered for 30 s. |
| A full token table | `TestFullTokenTableEvictsInvalidTokens` | No token can be created. |
| A wrong clock | `TestCertificateThatIsNotYetValidIsRenewed`, `TestRenewalsThatDoNotHelpBackOff` | The certificate stays; 3,600 renewals in an hour. |
| A revoked token after a pause | `TestRevokedTokenIsRefusedByEveryController` | It is accepted. |
| A revoked token without a quorum | `TestControllerThatMissedARevocationRefusesTheToken`, `TestEveryControllerStoresTheRevocationOfTheEmergencyToken` | It is accepted; the revocation succeeds unconfirmed. |

That every write needs a quorum of shard 0 was a gap in the docs, and has no test. `TestRevokedTokenGetsNoStatusFromAControllerWithoutState` passes on the release, which already had that check.

## The tests' own faults

| Fault | Test | At c72763b |
|---|---|---|
| A fault of all gateways excused 2.5 s | `TestExemptionEndsAtItsTimeLimit` | The loss is excused. |
| A gateway cut only from controllers excused losses | `TestGatewaysThatAreCutOnlyFromControllersExcuseNoLoss` | No violation instead of two |
| Scaled runs had no write of 1,000 operations | `TestScaledFaultRunKeepsWritesOfTheLargestSize`, with `faults.yaml` | It has none. |
| A late answer delayed a failover | `TestLateAnswersDoNotLengthenTheUseOfADeadNextHop`; simulation seeds 91505613, 383445955 and 383448838 | 2.49 s; each seed loses a packet. |
| Sparse flows lost packets | `TestIdleHostFindsAGatewayWhenAllThatItUsesAreSuspected`, `TestLostAnswersDoNotMoveFlowsToASuspectedGateway` | 32 packets are lost; the suspected gateway is used. |
| Flows did not follow a moved port | `TestFlowsFollowAMovedPort`, `TestConnectionFollowsAMoveBetweenHealthyHosts` | They stay, and the checker sees nothing. |
| Slow round trips passed | `TestSlowRoundTripsFailARunUnlessTheirHostsOrAllGatewaysHaveAFault` | The run passes. |

These cannot fail there. `verifyDirectLoss` and `ledger.read` are oracles, and were [reviewed](../measurements/third-independent-check.md#fault-tests-that-changed-since-c72763b). The tests of the failover counts and of the unfiltered path
changes call functions that the release lacks. `test/setup.sh` has no test.

Of the six mutations that survived `fathom-bench`, it now catches the loss of a moved port's connections. The other five are caught only by the simulation's `TestRemovedCheckIsCaught`.
