# Repeating a restore that never started lost its revocations

A model testing the operator's tools restored with the wrong members, and repeated the command with that directory as `--revocations-from`.
A revoked token, a fenced host and a retired key worked again. The revocations were still in the manifest, waiting for the epoch, and only the log was read.

Loading a stopped directory now applies the payloads of a pending epoch. The test is `TestRepeatedRestoreCommandsKeepRevocations`. The fix costs nothing.
