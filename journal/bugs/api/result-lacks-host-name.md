# A write's result could lack its host's name

An independent tester read that a result took the name from the local copy of shard 0, which can lack a host that another controller has just bound the port to.
It now waits for shard 0 if a name is missing, as reads do. That delays the other results of a write stream in that rare case. The test is `TestResultNamesAHostThatTheLocalRegistryStillLacks`.
