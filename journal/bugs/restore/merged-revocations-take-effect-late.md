# Merged certificate revocations took effect late

**Found by** a model reviewing the fix of [recovery-ignores-revoked-certificate.md](recovery-ignores-revoked-certificate.md). For about 50 ms after a restored or recovered shard 0
served, a process that only the other history had revoked could read the packet key.

**Cause.** The merged policy must be signed and committed, which needs a serving shard. The feed did not wait for that.

**Fix.** A controller offers shard 0 to subscribers, and is ready, only once the replicated policy and its own have every imported revocation.

**Rejected.** Enforcing the unsigned revocations on controllers alone would let a frontend pass the key on. Signing in the command needs the CA's key, which `cluster recover` is not given.

**Test.** `TestPacketKeysAreNotServedBeforeCertificatePoliciesAreMerged`.

**Cost.** In any epoch but the first, a controller's feed starts up to 50 ms later. If no controller has the signing CA's key, it does not start, and `/readyz` says what it waits for.
