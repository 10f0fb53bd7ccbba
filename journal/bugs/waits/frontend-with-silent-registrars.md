# A frontend with silent registrars stopped restarts, offload and working flows

**Found by** an independent tester, in three scenarios.

| How it showed | Cause | Fix |
|---|---|---|
| The controllers and two of three frontends failed. A gateway that crashed 5 s later never served again. | Only a registrar or a quorum could free the remaining frontend. | [A gateway's peer barrier](../../decisions/frontend-without-registrars.md) does so too. |
| Two hosts were cut off with a frontend, which withdrew their direct rule. They had no gateway, so every later packet was lost. | An adopted rule was withdrawn after 0.6 s without a registrar's answer. | That time counts only up to the last contact with the quorums of shard 0 and the tenant's shard, and not while no gateway works. The rule stays listed, and limits the host's version. |
| A frontend that was cut from the other frontends never offloaded again. | It judged its registrars only by what the controllers heard. | It drops them after 1 s without an answer from either. Its own stalls do not count. |

**Tests.** `TestGatewayStartsFromAFrontendWhoseRegistrarsFailedWithTheControllers`, `TestGatewayBarrierHistories`, `TestHeldRuleStaysListedWhileItsTenantCannotChange`,
`TestFrontendThatIsCutFromItsRegistrarsOffloads`, `TestRegistrarsAreDroppedIfBothAreSilent`.

**Cost.** An idle frontend sends each registrar four messages a second instead of one. No format changes.

**Rejected.** Withdrawing the rule after any contact with a quorum since its adoption would still end the flow if the partition began within those 0.6 s.
