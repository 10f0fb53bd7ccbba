# One tenant's subnet change delayed the others on its host

**Found** by a model testing the fix for [oversized updates](many-ports-disconnect-host.md). A tenant had 100,000 ports of 8 addresses on one host, and changed its
DNS settings. Another tenant's boot there was in force after 2.1, 2.5 and 4.9 s, on four cores.

**Cause.** One update repeated all the ports, and the host's next update waited for its decoding and its save.

**Fix.** Beyond 8,192 ports of a tenant on a host, a subnet's change is sent in updates of that size. The tenant's version stays below the change until the last
one. A further change starts a new pass after the current one, so versions advance under continual changes. The host reports a large update as applied before
it has saved it, so that the updates share saves; each save writes the whole slice, in about 0.4 s.

The other tenant's eight boots then took 0.6 to 1.2 s, and the change itself 2.3 to 2.4 s.

**Tests.** `TestLargeUpdateDelaysNoOtherTenantOfItsHost`, `TestLargeUpdateIsReportedAsAppliedBeforeItsSave`. The first version of the fix also split a
tenant's deletion that followed such a change, and so could confirm it early (`TestTenantDeletionEndsAPortRefreshAtOnce`).

**Cost.** None on other hosts.

A [new session](crowded-host-new-session.md) had the same effect.
