# The gRPC health service differed from `/readyz`

**Found by** a model testing the core, in the code. It said `SERVING` while a controller still copied audit records, or a shard had too few voters.

**Cause.** Those two checks were added only to `/readyz`. **Fix.** Both now call one function, at no cost.

**Test.** `TestHealthServiceIsNotServingWhileAuditRecordsAreCopied`.
