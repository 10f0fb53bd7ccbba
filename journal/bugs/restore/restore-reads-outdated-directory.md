# The printed restore commands, run twice, lost revocations

A model testing the operator's tools ran them exactly as printed. The second `mv` put the current data directory inside that of the first restore, and the command read the outer
one. It checked only that the directory was not older than the backup.

The command now also reads data directories directly inside the named one, and refuses if all are from before the epoch in the controller's `witness.json`.
It does not compare the record's log index, which can be ahead of a healthy follower's log. The printed commands use a new name each time.

The test is `TestRepeatedRestoreCommandsKeepRevocations`. A restore from only an outdated directory now needs `--accept-lost-revocations`.
