# `audit export` exceeded its own rate limit

**Found by** a model testing the operator's tools. On an idle cluster, every export of 300 large writes stopped after about 100 with `resource_exhausted`.

**Cause.** A few such pages use the token's share for longer than the second for which the client retries.

**Fix.** The export and all other lists repeat a refused page after the first for up to 45 s.

**Test.** `TestExportRepeatsAThrottledPage`.

**Cost.** Under a lasting overload, a list fails later.
