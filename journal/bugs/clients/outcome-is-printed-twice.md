# An error began with "not saved: not saved:"

**Found by** a model testing the operator's tools, with `cluster remove`. Every failed proposal had it.

**Cause.** The controller's message names the attempt's outcome, and the client adds that of the call. After an earlier attempt with an unknown outcome, the two contradicted each other.

**Fix.** The client removes the attempt's outcome, so this also works with controllers of earlier releases.

**Test.** `TestWriteErrorNamesItsOutcomeOnce`.

**Cost.** None.
