# Terraform's deletion checks refused valid plans, and missed invalid ones

**Found by** models testing the clients and reviewing the code. Each test of [the earlier checks](terraform-renumbered-subnet.md) found another case:

- A renamed tainted port was deleted, and then the apply failed. A tainted subnet could not be renamed, and `-refresh=false` hid tainted resources.
- A new tenant's quota, or its overlapping subnets, failed after the deletions.
- These worked at a2b6ac0 and were refused: a saved plan in another directory, a port that leaves a subnet in place, replaced ports that take each other's names, an exchange of subnet names, and a subnet of another provider alias.

**Cause.** Separate mechanisms each judged one aspect from a part of the plan, and one guessed which creation replaces a tainted resource.

**Fix.** There is one rule, with one exception below: refuse what would fail in every order.

- The plan records each loaded, kept, deleted and created resource in one file. A resource that is loaded and never planned is tainted, and needs no pairing with its successor.
- Before the first deletion of a replacement, the apply builds the resulting tenants in an in-memory catalog, which is the code that controllers run. That replaces the checks of capacity, duplicate addresses and subnet conflicts.
- Each replacement keeps its dry run. A missing subnet or a cordoned host fails the plan, before Terraform destroys anything that depends on the port. A used name or address is a warning, because a later part of the plan may release it.
- A new tenant's unknown `id` is refined with the prefix `NAME/`. Terraform passes that on, so each resource's tenant is known in the plan.
- Without the file, the apply warns and has only the dry runs. So has a token that cannot list the tenant; at first its conflicts passed (`TestConflictIsRefusedWithARestrictedToken`). That test also showed that a host token could no longer plan a port with `subnets`, because it cannot read them.
- Once a replacement has begun, a write that meets a used name, address or quota is repeated for up to `wait_timeout`, because Terraform does not order independent deletions before it.
- A subnet that is renamed and renumbered is replaced, as at a2b6ac0, so `create_before_destroy` works for it.

**Tests.** `TestTaintedResourcesAreRenamed`, `TestInvalidNewTenantDeletesNothing`, `TestSavedPlanIsAppliedWithoutItsRecord`, `TestPortLeavesAReplacedSubnetInPlace`, `TestReplacedPortsTakeEachOthersNames`, `TestSubnetsExchangeTheirNames`, `TestReplacementUsesASubnetOfAnotherAlias`.

300 random edits were then applied with this provider, and the failing ones with that of a2b6ac0 too. One was refused only here (`TestPortMovesBetweenTwoReplacedTenants`). With the file, one lost ports, because a route left a subnet's new prefix too late. Of 800 further edits, none was refused only here. 47 lost ports without the file, and two with it, through `create_before_destroy`.

**Alternatives.** Removing the file would again empty a tenant that has one unmanaged rule. A resource's private state cannot replace it: it holds only what was planned before, and no call marks the end of a plan.

**Mistakes.** A model testing the first version found six valid plans that it refused, and four failing ones that it could have refused or applied.

- It guessed a resource's new tenant from its former one, which was wrong for a split and too weak for two new tenants (`TestResourcesOfTwoNewTenantsAreToldApart`).
- It waited for updates that take a port or route out of a subnet. The waiting deletions used up Terraform's parallelism, or the update depended on them. That wait is removed (`TestPendingUpdateDelaysNoUnrelatedReplacement`).
- The others: `TestPortIsReplacedInAnUnknownExistingTenant`, `TestTwoAliasesCannotGiveOneNameToTwoPorts`, `TestAbsentPortIsReplacedWhileItsDeletionIsPending`, `TestPortMovesToATenantWithItsFirstSubnet`, `TestForgottenPortKeepsItsTenant`, and an allocation that took another port's requested address. After a replacement, dry runs now select another one (`TestReplacementAllocatesNoRequestedAddress`).
- Another model found that those dry runs started again for each port, which took minutes for hundreds of ports (`TestAllocationRepeatsNoDryRunOfAnEarlierOne`), and that the validation let a port with `addresses` and `subnets` allocate too early (`TestPortsWithAddressesAndSubnetsAreReplaced`).

**What a provider cannot know.** A tenant that is unknown without that refinement, as through another provider's output, is not validated. A tainted resource looks like one in a `removed` block beside a new one, so a plan passes if either reading is valid (`TestKnownIssueForgottenPortBesideANewOneCountsAsTainted`). The exception to the rule: a replaced port may have no other attribute that is unknown until apply. a2b6ac0 accepted that, and deleted the port first.

**Open.** A saved plan without the file can fail after its deletions, as at a2b6ac0 (`TestKnownIssuePlanWithoutItsRecordEmptiesATenantThatItCannotDelete`). At its first deletion, a port that the plan deletes later looks like an unmanaged one. Refusing both was tried, and broke valid plans. So can a plan in which `create_before_destroy` makes a tenant or subnet collide with its predecessor (`TestKnownIssueCreateBeforeDestroyFailsAfterThePortsAreDeleted`). Up to the ports' deletion, the provider gets the same calls as without that setting. Nor does it see dependencies, so an update may leave a subnet too late (`TestKnownIssueUpdateLeavesASubnetAfterItsPortsAreDeleted`), or release an address too late (`TestKnownIssueUpdateReleasesAnAddressAfterTheReplacementNeedsIt`).

**Cost.** One read for each planned creation, and one listing of each changed tenant in an apply with a replacement. A conflict with an unmanaged resource is refused at the port's deletion and not in the plan, so other providers' resources that depend on the port may already be destroyed. A failing write may take `wait_timeout`. If such a plan requests addresses in a tenant, its allocating creations run one at a time.
