# A tenant token had at most 256 forwarded streamed writes

**Found by** a model reviewing the code. A burst that a controller with the shard saves was refused with `resource_exhausted` by one without it.

**Cause.** Each forwarded write is a call, and both controllers counted it against the tenant's 256 calls. That also got the tenant's other calls refused at the replica.

**Fix.** The forwarder marks these calls, and the replica does not count them, so its admission control decides as for a local stream. The mark is trusted only on the Raft port.
The forwarder holds up to 16,384 writes or 256 MiB for an account. It sends 1,024 of a tenant's at a time, so that other tenants keep their HTTP/2 streams, and the others wait up to 2.1 s.
A replica of a2b6ac0 still counts them.

**Tests.** `TestForwardedStreamedWritesAreNotLimitedAsCalls`, `TestForwardedAPI/StreamedWritesAreNoCalls`.

**Cost.** A goroutine for each waiting write.
