# Reissued host credentials did not start an agent

Found by a model testing the operator's tools. After `certificate issue host`, the supplied unit exited for lack of `agent.yaml`.

**Cause.** Only `host enroll` wrote that file.

**Fix.** Both commands write it.

**Test.** `TestCommandsThatWriteCredentials/IssuedHostCredentialsHaveTheAgentAddresses`.

**Cost.** None.
