# A tenant's token could not apply an operator's export

Found by a model reviewing the code. Every bound port became a move, which the token may not make.

**Cause.** The token sees no hosts, so each `host` of the file differed.

**Fix.** A host counts as unchanged if the port's state and the file's entry match their fingerprints. An edited host is still a move.

**Test.** `TestApplyBesideOtherWriters/OperatorExportWithTenantToken`.

**Cost.** None.
