# Terraform failed three valid plans that a2b6ac0 applied

**Found by** a model testing the clients against the earlier release.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The second run of a `tofu test` could not rename a port: `is in use by port db`. | The [record](terraform-plan-validation.md) is named after the Terraform process, and `test` makes all its plans in one. The first run's creations counted again. | Under `test`, replacements have only their dry runs. | `TestRunsOfATestFileReplaceAPort` |
| A port's rename was refused with `no such host`, for another, new port whose host a provisioner enrolled later. | The validation required the host and subnets of every new port. | A port that can replace no other counts only for conflicts and quotas. | `TestNewPortUsesWhatAProvisionerCreatesAfterAReplacement` |
| `Provider produced inconsistent final plan`, when a port with `subnets` requested an address in the range that its subnet gained. | The plan read the subnet's prefix from the cluster, and got another one during the apply. | It uses the planned prefix. If that is unknown, so is `allocated_addresses`. | `TestPortRequestsAnAddressThatItsSubnetGains` |

**Alternatives.** A marker that an apply appends to the record would not end a run with `command = plan`. The provider's process ID cannot separate plans, because each alias has its own.

**Open.** An unknown prefix counts only within one provider alias, because an apply could not tell another alias's entries from the outdated ones of its plan (`TestKnownIssueUnknownPrefixOfAnotherAliasMakesAPlanInconsistent`).

**Cost.** `test` does not show the refusals of the whole plan's validation. An additional port with an absent host or subnet fails after the plan's replacements, and no longer before them.
