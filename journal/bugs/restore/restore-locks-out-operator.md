# A second restore left no operator token

A model testing the operator's tools lost all disks, restored an older backup, and then a newer one in which the operator token had been replaced.
The replacement was absent from the directory, so it [counted as revoked](restore-invents-revocations.md), and no token worked.

The ledger removes that cause. Two histories can still revoke each other's operator tokens. The command then refuses; it does not create a token, because a
recovery has no key to sign one. Replacement tokens come from the newest epoch that knows the revocation, so an old directory revives no discarded token. One whose
name is taken gets its ID as a suffix: with two valid tokens of one name, only one could have been revoked.

`TestRandomRestoresNeitherUndoNorInventARevocation` requires an operator after every step. The fix has no cost while the cluster runs.
