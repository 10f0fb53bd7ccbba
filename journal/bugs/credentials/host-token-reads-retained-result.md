# A host token read another host's port through a request ID

A model testing the limits repeated an operator's deletion with a host token and the same request ID, and got the whole port. A retained result was checked only against the token's tenant.

A result with a port of another host is now denied. A retained refusal loses its message, unless it was given to a token of the same host. Separate request IDs for
each token would have executed a retry twice after a token's replacement.

The test is `TestHostTokenGetsNoRetainedResultAboutAnotherHost`. Until feature version 4 the host is not recorded, so a host token's own retried refusal loses its message too.
