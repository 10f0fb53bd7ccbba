# CNI `CHECK` failed for a second network

Found by a model testing the clients. `ADD` listed a default route that the agent had not installed.

**Cause.** The result assumed one for each family.

**Fix.** It lists those that the interface has.

**Test.** `TestCNIPluginMatchesTheInterface/ResultHasOnlyInstalledRoutes`.

**Cost.** None.
