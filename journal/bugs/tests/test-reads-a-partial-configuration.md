# A test read a namespace in the middle of its configuration

**Found by** CI: `TestConfiguredNamespaceFollowsItsPort` once saw the new default route beside the old IPv4 address.

**Cause.** The test was wrong. The agent replaces the routes before it deletes the old addresses, and the test took the route for the last step.
A build with a delay of 300 ms before each deletion failed at the same assertion, and in no other test of the package.

**Fix.** Both of the test's waits also wait for the deletion, with the same timeout and assertions.

**Cost.** None.
