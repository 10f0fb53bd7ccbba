# A renewal failed beside one paused server

**Found** by a model testing the system, as a lead; the test confirms it.

**Cause.** Each renewal asked one random server, and a failure doubled the delay until the next, up to 5 minutes.

**Fix.** A renewal tries up to three servers.

**Tests.** `TestRenewalTriesAnotherServer`.

**Cost.** Up to three times the requests while renewals fail.
