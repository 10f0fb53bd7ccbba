# Calls to remote shards failed at 400 ms round trips

**Found by** a model testing the core. With seven controllers, fences, cordons and some lists never completed.

**Cause.** A call to another controller's replica had 700 ms, and needs at least two round trips.

**Fix.** Both ends add five measured round trips.

**Test.** `TestCallOfADistantReplicaHasTimeForItsRoundTrips`.

**Cost.** On a slow network, a call leaves a hung replica later.
