# Streamed writes timed out with 400 ms round trips

**Found** by a model testing the core. The Go client saved 29 of 301 writes at 20 writes/s.

**Cause.** A distant follower of shard 0 never has the token lease, so the stream waited for one read barrier after another, one for each message.

**Fix.** Without the lease, each admitted write waits for its barrier concurrently, as one with an unknown host already did.

**Tests.** `TestCallsOfADistantControllerNeedNoReadBarrierPerStep/StreamWrites`.

**Cost.** A goroutine for each such write.
