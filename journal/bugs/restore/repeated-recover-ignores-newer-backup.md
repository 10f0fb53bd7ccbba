# A repeated recovery ignored the newer backup

**Found by** a model testing the operator's tools. A first `cluster recover --backup` failed after importing an older backup. The second succeeded, and kept that data.

**Cause.** A backup supplied only shards whose log was empty.

**Fix.** It replaces every log that it is ahead of. That also saves the writes of a backup that is newer than an outdated survivor.

**Test.** `TestRecoveryUsesTheLatestOfItsBackups`.

**Cost.** None.
