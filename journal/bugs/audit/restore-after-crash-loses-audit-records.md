# A restore after a crash lost the last second of audit records

A model testing the fixes of restores killed all controllers and restored a backup. The export exited with 0 and lacked acknowledged writes. The store syncs once
per second and relies on a replay of the log, which the restore had discarded.

A controller now replays a log whose end its store lacks before it discards it. Reporting a loss instead would have failed every later full export, although the records still existed.
The replay includes entries that the controller did not know to be committed, since the last acknowledged write usually is one. So a discarded history can have the record of a write
that was never acknowledged, and lists keep both records if two stores disagree about a version.

The test is `TestRestoreKeepsTheAuditRecordsThatOnlyTheLogsHold`. After a crash, a restore costs one more load of each affected shard.
