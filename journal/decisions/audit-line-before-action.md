# The audit line precedes the action

**Problem.** A backup, an issued certificate and a change of membership have no record but a line in the controller's log. That line followed the action.
While the log's output was blocked, lines waited in a buffer of 64 MiB, and were lost if the process exited. A write error, as on a full disk, was ignored,
and a backup whose download was abandoned had no line at all.

**Options.**

- A larger or persistent buffer only moves the limit.
- A record in shard 0 would need a new kind of entry, and `cluster confirm` runs before shard 0 serves.
- Writing the line first, and refusing the call if that fails, needs no buffer. This was chosen.

**Design.** The call waits up to 1 s for the output's result, and otherwise answers `unavailable`, so the client tries another controller.
The queued line is then withdrawn, so that the log does not report a refused action later. A line that the output was already taking cannot be withdrawn.
A certificate's line follows its signing and precedes the response. A backup's precedes its first byte. A failed change of membership gets a second line, with its outcome.

Changes of hosts, tokens and keys have stored audit records, so a blocked log does not stop them, and may drop their lines. A revocation never depends on the log.

**Tests.** `TestActionWhoseOnlyRecordIsTheLogIsRefusedWhileTheLogIsBlocked`, `TestRequiredRecordIsEitherWrittenOrRefused`.
