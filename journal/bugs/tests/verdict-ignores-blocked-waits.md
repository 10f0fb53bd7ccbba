# The benchmark's verdict ignored waits that never succeeded

**Found** in the project's own record, by a reader who had not written it. Any late wait within 5 s of a server's fault was ignored, so a run with a silent zone passed although a window had only infinite waits.

**Cause.** The allowance for a server's fault did not tell a slow wait from a blocked one. Without a host's fault, the hosts' reports must end every wait.

**Fix.** Such a wait counts unless it succeeds within its 5 s. Periods without a quorum, a frontend or a gateway stay excluded.

**Test.** `TestOneBlockedWaitFailsARunUnlessAHostsFaultExplainsIt`, whose earlier form had required the omission.

**Cost.** Runs that passed only by this omission now fail.
