# Forwarded calls queued for a leader that accepted no connection

**Found by** a model testing the core. With seven controllers, a shard's leader dropped new TCP connections while its Raft connections worked. At 50 writes/s through a controller without a replica,
320 of 400 got no answer in 10 s.

**Cause.** Each call dialed the leader first, for 2 s, and only 16 dial at once.

**Fix.** After a dial has timed out, further ones to that address fail at once, and calls go to the next replica. One probe in the background ends that state.

**Second trigger.** A handshake reread the credentials directory under a mutex, so a stalled disk stopped all new connections of any daemon, and its `/readyz`. One caller now waits
for that read, for at most 250 ms, and all use the loaded certificate meanwhile.

**Tests.** `TestOnlyTheFirstCallWaitsForAReplicaThatAcceptsNoConnection` and `TestStalledCredentialsDirectoryBlocksNoHandshake`.

**Cost.** For up to 2 s after a replica's return, calls still pass it over.
