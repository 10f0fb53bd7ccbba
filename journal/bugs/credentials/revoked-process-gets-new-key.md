# A revoked gateway received the next packet key

**Found** by a model testing the operator's tools. `certificate revoke` followed by `key rotate` gave the gateway the new key. A frontend that started later
served it the key too. Three seconds later, the revoked gateway blocked the rotation instead.

**Cause.** Each process applied the certificate policy once a second, and closed connections asynchronously, although the policy travels in the same message as
the keys.

**Fix.** A controller adopts a key set's policy before it publishes a new key or a snapshot, and a frontend or gateway before it releases its replica's lock. No
frame is written to a peer that the policy excludes. The call also waits until each server has saved the policy, which covers those of the previous release.
Controllers forget a member whose certificate is revoked.

**Rejected.** Waiting alone misses a server that is paused or down, and failing for it would let one dead server prevent a revocation.

**Tests.** `TestRevocationIsEnforcedBeforeANewKeyIsPublished`, `TestRevocationIsEnforcedBeforeItsKeySetCanBeRead`, `TestKeyRotationExcludesARevokedGateway`.

**Cost.** A revocation takes up to 1 s, and 3 s while a server is down.
