# Audit losses from before the upgrade were never reported

[The audit store's design](../../decisions/audit-store.md) left this open: stores of c72763b do not know their gaps, and their union was taken as complete.

After that merge, each store now counts its records against every tenant's version, and reports a loss if one is missing. That costs one pass over the store.
Reporting a possible loss always would have failed every full export of an upgraded cluster. The test is `TestLossFromBeforeTheCoverageIsReported`.

A model reviewing the code found that deleted tenants and shard 0 were not checked. A tenant that has records but does not exist must now have consecutive versions and a deletion.
Every host, fence, token, revocation and key rotation that shard 0 shows must have its record, and so must the deletion of every other enrolled host. What a restore may have discarded or
revoked is exempt. Hosts and tokens from a snapshot of 4feb2a7 never had records, and are reported too. The tests are `TestInheritedLossOfADeletedTenantIsReported` and `TestInheritedLossOfASystemCommandIsReported`.

**What cannot be detected.** If every record of a deleted tenant or host was lost, or that of a change which was undone, the state and the stores are those of a cluster without the loss.
`TestKnownIssueInheritedLossOfAWholeTenantIsNotReported` shows it.

A second model read this argument, and found it too strong. c72763b issued consecutive IDs, so a lost tenant or host leaves IDs that no remaining record has created. Counting those
might show the loss in a store without an expiry, a restore or a record of 4feb2a7. That was not tried. For an undone change, the argument holds.

On the usual upgrade path, a2b6ac0 has already merged the stores, and its coverage shows no gap. Each store therefore makes the same comparison once for every shard that it serves, in the background,
unless a peer has found the shard complete, or an expiry or a known loss would explain a missing record. The export then names the time of the shard's last write before that comparison.
The test is `TestLossThatThePreviousReleaseHasMergedIsReported`. Versions after a restore are not compared.

**Checked** by a model that did not write this. "Cannot be detected" is too strong. c72763b issued each shard's IDs consecutively, so a lost tenant or host leaves a hole below any later ID of that release.
Finding it means counting every creation in the records, including the implicit ones, and a miscount would fail every full export. It was not tried. The argument holds for the last IDs
before the upgrade, because the counters then jump to the clock, and for a change that was undone.
