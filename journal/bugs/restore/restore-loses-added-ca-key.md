# A restore during a CA's replacement lost the new key

**Found by** a model testing the operator's tools. A backup from before `ca add` was restored with `--accept-lost-revocations`, and one controller's credentials lacked the new CA.
That controller never got the key. After `ca activate` it could neither renew nor issue certificates, and it blocked `ca retire`.

**Cause.** The other controllers saved their newer policy in shard 0 without the key, and `ca activate` repeated only shard 0's copy.

**Fix.** Both commands carry the added CA's key from the proposer's credentials. Every release applies that field.

**Test.** `TestPolicyThatIsNewerThanARestoredShardIsSavedWithTheAddedKey`.

**Cost.** None. Backups have the key, as they do after `ca add`.
