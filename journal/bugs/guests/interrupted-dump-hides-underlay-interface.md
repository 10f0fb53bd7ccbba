# An interrupted dump could hide the underlay interface

**Found by** a model reading the agent's start for a [failure without a reproduction](../../measurements/failures-without-a-reproduction.md). It was never seen, and is not that failure's cause.

**Cause.** The agent accepted a dump of addresses that a change of another device had interrupted. If that omitted the underlay address, its neighbor table stayed empty until the next start.

**Fix.** It repeats such a dump, up to ten times, until it has the address. There is no cost.

**Test.** `TestInterruptedDumpDoesNotHideTheUnderlayInterface`.
