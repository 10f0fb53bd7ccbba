# `--log-level warn` suppressed audit records

**Found by** a model testing the fixes, as a lead, and reproduced by the test. With that level or `error`, a controller logged no `audit` record. Backups, issued certificates and changes of membership have no other.

**Cause.** They were ordinary records of level `info`.

**Fix.** They go to the log's handler without the check of the level. Their format is unchanged.

**Test.** `TestLogLevelSuppressesNoAuditRecord`.

**Cost.** A controller at such a level logs one line for each of those calls, and for each change of a host, token or key.
