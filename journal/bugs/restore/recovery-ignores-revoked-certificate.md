# A second recovery ignored a revoked certificate

A model testing the fixes of restores revoked a gateway in a history that was lost, recovered, revoked something else, and recovered again with the lost disk.
The gateway was accepted. Of two certificate policies, the epoch took the one with the higher version.

The [ledger](restore-invents-revocations.md) now has the revocations of every policy, and controllers add the missing ones to the current policy. The command cannot do that itself,
because a policy is signed. A controller that the operator keeps as a member is not revoked.

The test is `TestRecoveryMergesCertificateRevocations`. The feed [waits for the merged policy](merged-revocations-take-effect-late.md).
