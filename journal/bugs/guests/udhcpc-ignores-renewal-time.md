# A BusyBox guest follows its port only after 12 hours

**Found by** a model testing real guests. 345 s after `port update --address`, `udhcpc` had sent no request and its guest was unreachable. `dhclient` followed in time. a2b6ac0 sends the same lease.

**Cause.** The agent gives a lease of 24 hours with a renewal time (option 58) of 5 minutes. `udhcpc` ignores that option. That it renews after half of the lease was not observed, because the test ended sooner.

**Not fixed.** The only setting that this client obeys is the lease. One of 10 minutes for its vendor class would make such a guest flush its addresses and routes whenever its agent is down for 5 to 10 minutes,
which it survives with a2b6ac0. `TestKnownIssueBusyBoxRenewsItsLeaseLate` is expected to fail.
