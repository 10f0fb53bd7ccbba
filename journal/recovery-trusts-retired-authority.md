# A recovery trusted a retired CA again

**Found by** a model reviewing the code, and then reproduced. A recovery lost the step `retire`. The controllers accepted the old CA again, and signed every later policy with it.
Frontends and gateways refused those policies, so no later revocation reached them.

**Cause.** The merge of the servers' policies took only their revocations. As a twin, `--revocations-from` chose the policy with the highest version, which can belong to a later epoch that lacks the retirement.

**Fix.** A validly signed policy whose oldest CA is the signing one retires the other. `--revocations-from` compares the creation time of the oldest CA before the version.

**Tests.** `TestRecoveryKeepsTheRetirementOfAnAuthorityThatOnlyServersHave` and `TestRecoveryKeepsTheRetirementOfAnAuthorityFromALowerPolicyVersion`.

**Cost.** If the clock at `ca add` was before the creation of the previous CA, `--revocations-from` prefers the older policy, until a controller's credentials directory or a server supplies the newer one.
If `activate` is lost too, the servers refuse the controllers, which need current credentials as before.
