# A retried `apply` called a saved write not saved

Found by a model testing the clients. After exit code 4 and another writer's change, the advised retry exited with 3.

**Cause.** The retry plans again. It met a conflict, or sent other content under the same request ID.

**Fix.** If a command with `--request-id` fails, it looks for that ID in the tenant's audit records. It returns the saved version if that write [had the file's content](apply-confirms-reused-request-id.md). If the records are incomplete, or an unconditional attempt may still arrive, the outcome stays unknown.

**Test.** `TestApplyBesideOtherWriters/RetryReportsTheSavedWrite`.

**Alternatives and mistakes.** Resending a request stored in the cache directory does not help a retry on another machine, or after the result has expired.

**Later finds.** A model testing this fix still got exit code 3 with a host that the token cannot see, and after a write between the first attempt's read and write. Only a difference that the saved write rules out now means other content (`TestRuleOfAnEarlierWriterIsNoOtherContent`, `OperatorExportWithTenantToken`).

**Cost.** A failed `apply --request-id` reads up to an hour of the tenant's audit records.
