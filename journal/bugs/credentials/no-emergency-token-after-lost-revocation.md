# No token worked without a quorum after a restore that lost a revocation

**Found by** a model testing the operator's tools. After `--accept-lost-revocations` had revived the emergency token, it could write but not run `status` in an outage. No other token could.

**Cause.** The certificate policy in the credentials directories still revoked it, while the token table chose it as the emergency token.

**Fix.** A token's revocation in the policy counts only if it is from the table's epoch or a later one. For earlier ones the table decides, also while a restore waits. While a recovery
waits they still count, because another survivor's log may have the revocation. Revoking the token again renews the entry.

**Test.** `TestPolicyDoesNotRevokeAnEmergencyTokenThatALaterEpochHasRevived`.

**Cost.** None.
