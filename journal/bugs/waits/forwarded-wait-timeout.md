# A forwarded wait started its timeout again

**Found** by a model testing the core. While a controller was added, waits of 20 s outlasted the client's deadline.

**Cause.** A wait noticed only at its end that its replica had moved, and each replica got the original timeout.

**Fix.** The local wait ends when its replica is removed, and each attempt gets the remaining time.

**Tests.** `TestForwardedWaitKeepsItsDeadline`.

**Cost.** None.
