# A large list timed out with 400 ms round trips

**Found** by a model testing the core. `fathom rule list` of 4,000 wide rules never finished.

**Cause.** A page is read in steps of 1 ms, and each step ran a read barrier.

**Fix.** Only the first does. The page ends anyway when the tenant's version changes.

**Tests.** `TestCallsOfADistantControllerNeedNoReadBarrierPerStep/List`.

**Cost.** None.
