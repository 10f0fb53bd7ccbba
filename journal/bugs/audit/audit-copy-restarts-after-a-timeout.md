# One timeout restarted the copy of a shard's audit records

**Found by** a model reading the code after a [starved soak](../../decisions/controller-growth.md), in which 15 erased controllers were not ready in time. The soak was not repeated, so this may not be its only cause.

**Cause.** Records are copied in pages of 512 kB, each with a timeout of about 700 ms. A failed page began the shard again, so a large one might never finish on a loaded machine.
Another suspicion was wrong: a shard's copy does not read the other shards' records.

**Fix.** A page gets five attempts. `/readyz` still waits for the copy, because replacing controllers in turn would otherwise lose records.

**Test.** `TestCopyContinuesAfterAPageHasTimedOut`.

**Cost.** A source that dies during a copy is left up to 3 s later.
