# A removal that outlasted its call was not logged

**Found by** a model testing the core, with `cluster remove --timeout 1s`.

**Cause.** The line was written after the shards had moved, and only if the caller still waited.

**Fix.** It is written when the removal has been saved. An addition, removal or confirmation whose outcome is unknown is logged too, and says so.

**Test.** `TestRemovalThatOutlastsItsCallIsLogged`.

**Cost.** A retried removal is logged again.
