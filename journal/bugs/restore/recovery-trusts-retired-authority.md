# A recovery trusted a retired CA again

**Found by** a model reviewing the code, and then reproduced. A recovery lost the step `retire`. The controllers accepted the old CA again, and signed every later policy with it.
Frontends and gateways refused those policies, so no later revocation reached them.

**Cause.** The merge of the servers' policies took only their revocations. As a twin, `--revocations-from` chose the policy with the highest version, which can belong to a later epoch that lacks the retirement.

**Fix.** A validly signed policy whose oldest CA is the signing one retires the other. `--revocations-from` compares the creation time of the oldest CA before the version.

**Tests.** `TestRecoveryKeepsTheRetirementOfAnAuthorityThatOnlyServersHave` and `TestRecoveryKeepsTheRetirementOfAnAuthorityFromALowerPolicyVersion`. `TestPolicyMergeIsRepeatedAfterAConcurrentChange` covers the merge's retry.

**Second fix.** The creation time came from the clock at `ca add`. If that was before the previous CA's creation, `--revocations-from` preferred the older policy. Two rules now replace the clock:

- A new CA's `NotBefore` is at least a second after its predecessor's, so that field is a logical clock. It is valid wherever the predecessor is.
- A policy whose oldest CA is the second one of another policy is the later one, whatever their times.

Ordering by version within an epoch was rejected: a shard that served from old disks has a higher version without the retirement, also with correct clocks.
The tests are `TestRecoveryKeepsAnAuthorityThatWasAddedWithASlowClock` and `TestRecoveryOrdersPoliciesThatShareAnAuthorityWithoutAClock`.

**What cannot be fixed.** A CA that a2b6ac0 added has only its clock's time. Two policies with one such CA each look the same whichever CA came first, so the older one wins after a slow clock, until a
controller's credentials directory supplies the newer one: `TestKnownIssueRecoveryRetiresAnAuthorityThatAnEarlierReleaseAddedWithASlowClock`.

**Cost.** If `activate` is lost too, the servers refuse the controllers, which need current credentials as before.
