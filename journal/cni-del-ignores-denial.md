# CNI `DEL` took `permission_denied` for success

Found by a model reviewing the code. With a token that did not cover the tenant, the port leaked.

**Cause.** The token of a deleted tenant got the same error.

**Fix.** The error now says when the token's tenant no longer exists. Any other denial fails, unless the agent has no port that could be the container's.

**Test.** `TestDeletion/DeniedDELFails`.

**Cost.** None.
