# An upgrade was finalized while an old gateway was down

**Found by** a model testing the operator's tools.

**Cause and fix.** As for [the replacement of the CA](../credentials/ca-replacement-locks-out-restarting-gateway.md). The command now names each known server that is down.
A server that stopped before the first controller was upgraded cannot be known.

**Test.** `TestFinalizationWaitsForAKnownServerThatIsDown`.

**Cost.** The same.
