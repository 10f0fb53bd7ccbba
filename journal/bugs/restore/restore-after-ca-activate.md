# A restore between `ca activate` and `ca retire` did not finish

**Found by** a model testing the operator's tools. All controllers were rebuilt from their original credentials, which stay valid until `retire`. a2b6ac0 has both bugs.

| Backup | Effect | Cause |
|---|---|---|
| After `activate` | The cluster never served. | The prepared controller renewed under the new CA at once. The others could learn of that CA only from it, and refused its certificate. |
| Before `activate` | `ca activate` was refused indefinitely. | Hosts kept the lost activation, and got certificates of the old CA. After a later policy, the certificates of the new CA counted as outdated, although nothing renewed them. |

**Fix.** A controller whose replica of shard 0 has an activation, and whose certificate is valid, renews only once that replica serves. The merge of the servers' policies includes an activation, if the controller has the new key.
A certificate of the added CA is never outdated.

A model testing that fix found a regression: peers that had retired the old CA refused the waiting controller. The wait now ends when a controller presents a certificate of the new CA.

Refusing such a restore was rejected, because the original credentials may be the only ones left.

**What is left.** A member with its original credentials refuses peers that have already renewed, so the restore waits for it: `TestKnownIssueRestoreWaitsForAControllerThatLacksTheActivatedAuthority`.
Copying a peer's `ca.crt` to it repairs that. A fix would have to send the policy before the authentication.

**Tests.** `TestRestoreAfterAnActivationReachesControllersThatHaveRetiredTheAuthority`, `TestRestoreAfterAnActivationReachesControllersThatLackTheAuthority`, `TestRecoveryKeepsTheActivationOfAnAuthorityThatOnlyServersHave`,
`TestCertificateOfTheAddedAuthorityIsNotOutdatedAfterALostActivation`.

**Cost.** Between the two steps, a restarted controller renews for the new CA or new DNS names only after it has rejoined. A restore does not undo an activation that a server remembers.
