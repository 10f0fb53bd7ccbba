# `apply` refused the next edit after a retry without results

**Found by** a model testing the clients. The response to an `apply` was lost, and its retry got `results_omitted`. The next edit of a port that it had changed exited with 3, although no other writer had touched that port.

**Cause.** The file's baseline takes the state of a changed port from the write's results. Without them it kept the state from before the write.

**Fix.** The command reads the changed ports, and then the audit records after its write. A port that a later write has changed counts as another writer's. If a read fails, it warns that the next edit needs a new export.

**Test.** `TestApplyAcceptsAnEditAfterOmittedResults`.

**Alternative.** Reading the ports alone would take another writer's change for the file's own, and the next edit would overwrite it.

**Cost.** In this case only, one read for each changed port, and an audit list.
