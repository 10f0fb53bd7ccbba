# A restore turned off every guest's resolver

**Found by** an independent tester. With one gateway down, no DNS query got an answer for 10 s after a restore, and a container that was attached meanwhile never got a resolver.

**Cause.** Frontends took an active server list for feature version 5, which the resolver needs. A new epoch empties the list until every known server is listed, or for 10 s.

**Fix.** Every supported gateway answers names, so frontends always say so.

**Test.** `TestHostsAreResolversWhileTheServerListIsInactive`.

**Cost.** None.
