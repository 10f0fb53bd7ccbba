# A second recovery ignored a revoked certificate

A model testing the fixes of restores revoked a gateway in a history that was lost, recovered, revoked something else, and recovered again with the lost disk.
The gateway was accepted. Of two certificate policies, the epoch took the one with the higher version.

The [ledger](restore-invents-revocations.md) now has the revocations of every policy, and controllers add the missing ones to the current policy. The command cannot do that itself,
because a policy is signed. A controller that the operator keeps as a member is not revoked.

The test is `TestRecoveryMergesCertificateRevocations`. Such a revocation takes effect about 50 ms and one commit after shard 0 serves, not before; a process that connects in that time can read the packet key.
