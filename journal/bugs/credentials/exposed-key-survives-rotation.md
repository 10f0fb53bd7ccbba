# A fenced host's key survived `key rotate`

**Found** by a model testing the operator's tools. After an unfinished rotation, `host fence` and `key rotate` both exited with 0, and the fenced host's packets
were still delivered.

**Cause.** The command only finished the earlier rotation, whose key the host had received. A fence during a running command had the same effect.

**Fix.** Shard 0 records whether anything was fenced, deleted, revoked or restored since the newest key was added. The status shows it as `newest_key_exposed`,
and the command rotates until it is false. [Before finalization](../upgrade/fence-during-rotation-before-finalization.md) that record is only in memory.

After `--timeout` it starts no further rotation, and exits with 5. The step `retire` also waits up to 3 s for its acknowledgements. A host that is cut off
during that step accepts the old key until it returns, and [is reported](missed-key-retirement.md).

**Rejected.** Always rotating twice needs no state, but changes the documented result of continuing a rotation.

**Tests.** `TestKeyRotationExcludesARevokedGateway`, `TestRotationWhoseKeyIsExposedFailsAfterItsTimeout`. `TestPacketKeyRotationWithHostAway` had asserted the bug, and now expects the next key.

**Cost.** A second rotation after an exclusion.
