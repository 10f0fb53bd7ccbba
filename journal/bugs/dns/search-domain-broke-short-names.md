# A subnet's search domain broke short names

**Found** by a review and an independent tester. With `--search-domain corp.example` and no upstream, glibc did not resolve `db`.

**Cause.** `db.corp.example` got `REFUSED`, at which glibc ends its search.

**Fix.** A refused name in one of the port's search domains gets `NXDOMAIN`, with the same extended error and without an SOA record, so that nothing caches it.
Putting `internal` first would have changed which of two existing names a guest gets.

**Test.** `TestNameInASearchDomainWithoutAnUpstreamDoesNotEndTheSearch`. There is no cost.
