# New certificates were revoked by a discarded policy

**Found by** a model testing the operator's tools. A recovery lost a host's revocation, and frontends then refused the host's new certificate. In a second case, a controller's
old disk brought back the lost revocation of another one that had been added again, and the cluster lost its quorum.

**Cause.** A certificate states the version of the current policy. Frontends and gateways kept the discarded one, whose revocations have higher versions.

**Fix.** While the policy predates the epoch, controllers ask each server for its own. If that is later and validly signed, they save its revocations in a policy of the new epoch, except those
of current members. They do so every second, and before a certificate is issued or the policy is changed. Servers of a2b6ac0 do not return their policy.

**Rejected.** Raising the version at the start of every epoch would make the servers forget those revocations. Adopting the whole policy could add a CA whose key is lost.

**Not enough.** Servers that were down during the next change of the policy [forgot the revocation](../credentials/absent-servers-forget-revocations.md).

**Test.** `TestRecoveryKeepsTheCertificateRevocationsThatOnlyServersHave`.

**Cost.** Each inspection carries the policy. A certificate that is issued for such a name before any server has reconnected is revoked, and must be issued again.
