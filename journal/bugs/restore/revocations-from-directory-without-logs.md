# `--revocations-from` gave a database's error for a directory without logs

**Found by** a model testing the operator's tools. It named the directory of a controller that had stopped just after it discarded its logs for an earlier restore.

**Cause.** The new log is created only when the controller starts the epoch.

**Fix.** The error says so, and asks for another directory. The refusal stays: accepting a missing log would skip the revocations of a damaged directory silently.

**Test.** `TestRestoreSaysThatADirectoryHasNoLogs`.

**Cost.** None.
