# A dead host blocked waits after a change that left its ports as they were

**Found** by two independent testers. A tenant created an unrelated subnet while a dead host's session was still open, or repeated `port move` with the port's current, dead host.
Every later wait of the tenant then named that host. Renames and tags had the same effect.

**Cause.** A pending change counted unless its port had left. Digests were compared only for a subnet's change, and only if the session was closed and the change unsent, because
the frontend did not know whether the host had acknowledged a digest.

**Fix.** Each port of a session has the sequence number of the update that first had its digest. A pending change of any kind counts only while a port differs from
what the host has acknowledged. The special case for closed sessions is gone. It could also miss the first, unacknowledged part of a crowded host's refresh.

**Test.** `TestSilentHostListsItselfOnlyForAChangeThatAltersItsPorts`.

**Cost.** 8 bytes per port in its host's frontend, and a digest for each changed port of a listed session. A silent host still delays such a wait by 0.5 s, once.
