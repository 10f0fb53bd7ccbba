# Credentials copied right after `ca retire` were refused

Found by a model testing the operator's tools. `cluster add` said that the copy "predates a change of the CA". Running the commands of the manual in order showed it too.

**Cause.** The step returned before the servers had saved its policy.

**Fix.** It waits for them, as a revocation does.

**Test.** `TestCommandsThatWriteCredentials/RetiredCAHasLeftTheControllerDirectory`.

**Cost.** The step takes up to a few seconds longer.
