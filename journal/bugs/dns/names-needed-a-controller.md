# Internal names needed a controller

**Found** by the developers, and listed as a known issue. If every gateway had started from a frontend while no controller ran, all internal names failed until one returned.

**Cause.** Frontends kept no names, to save memory, although they are a source of the gateways' state.

**Fix.** They keep the names. They never build a tenant's index, because that waits for a query.

**Test.** `TestNamesResolveAfterAllGatewaysHaveStartedFromFrontends`.

**Cost.** 16 to 80 bytes per port in each frontend, and 4 to 14% more time to apply a change (`BenchmarkPortLabels`).
