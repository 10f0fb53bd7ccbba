# A complete page of large audit records said `incomplete`

**Found by** a model testing the core, with one of three controllers stopped and rules of 64 prefixes.

**Cause.** A page with fewer records than requested counted as having a gap, also if it had ended at its limit of bytes.

**Fix.** A page of consecutive versions is complete if its cursor is its last record.

**Test.** `TestPageThatEndsAtItsByteLimitHasNoGap`. The fix has no cost.
