# A first attempt was aborted when it was forwarded

**Found** by a model testing the core. 2% of forwarded streamed writes were refused as delayed copies.

**Cause.** The replica added the age of the client's connection to that of the forwarder's, although they overlap.

**Fix.** The forwarder sends the time by which the client's connection is older than its own, so the bound is the larger age. The replica dates the connection
before its handshake, because a TLS 1.3 client can send before the server has finished it.

**Tests.** `TestAgeOfAForwardedRequestIsThatOfItsOlderConnection`.

**Cost.** None. A replica of the previous release still gets the sum.
