# A change of frontend stopped a crowded host's packets

**Found** by a model testing the limits. A host with 100,000 ports forwarded nothing for over 15 s after its frontend stopped.

**Cause.** For each held port, the agent searched the whole replacing update while it held the lock of the packet path. Three more searches were quadratic:
tenants in an update's versions, removed tenants, and the assignment of receive queues.

**Fix.** All four use sets. Ports are decoded and validated before the lock is taken, and the slice is encoded for the disk after it is released.

**Test.** `TestResynchronizationCostsNoMoreThanTheFirstSlice`. Its first form, with 50,000 ports and a factor of 10, passed without the fix on a loaded machine.

**Cost.** Two temporary sets per replacing update.
