# Usage and latency lists needed a quorum

**Found** by a model comparing the API's documents with the code. Both are documented to work without one.

**Cause.** They were missing from the calls for which the emergency token needs no quorum. They also had no `staleness_ms`, which marks a read that is not
linearizable.

**Fix.** Both are in that list, and have the field.

**Tests.** `TestEmergencyTokenListsUsageAndLatenciesWithoutAQuorum`.

**Cost.** None.
