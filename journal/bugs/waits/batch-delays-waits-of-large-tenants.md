# A large tenant's waits took up to two ticks in a silent zone

**Found** by a model that compared each wait with its hosts' last report. With a paused zone, the waits of a tenant with 12,000 ports ended up to 460 ms after that report, and a smaller tenant's after 50.

**Cause.** Beyond two, the concurrent waits of a tenant with 10,000 ports [share one watch](../../decisions/waits-of-large-tenants.md) of their highest version. The interval was 400 ms, which suits 1,000,000 ports,
and its first wait thus needed a version that was written 400 ms later.

**Fix.** The interval is 1 µs per port, up to 400 ms.

**Test.** `TestBatchDelaysItsWaitsInProportionToTheTenant`.

**Cost.** While waits need every host, a tenant of 40,000 ports can start 25 watches a second instead of 2.5. The hosts that those look up each second are at most as many as for the largest tenant before.
