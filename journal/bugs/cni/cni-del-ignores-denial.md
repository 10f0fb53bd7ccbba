# CNI `DEL` took `permission_denied` for success

Found by a model reviewing the code. With a token that did not cover the tenant, the port leaked.

**Cause.** The token of a deleted tenant got the same error.

**Fix.** The error now says when the token's tenant no longer exists. Any other denial fails, unless the agent has no port that could be the container's.

**Test.** `TestDeletion/DeniedDELFails`.

**Correction.** A model testing this fix found that any detached port made a denied `DEL` fail for good. `ADD` now records its port's ID in a file beside the agent's socket, and only that port or the container's attachment counts.

**Cost.** One small file for each container.
