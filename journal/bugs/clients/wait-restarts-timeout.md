# A wait restarted its timeout after a failover

Found by a model testing the clients. `fathom wait --timeout 25s` ran for 35 s and listed nothing.

**Cause.** Each attempt had the original `timeout_ms`.

**Fix.** A retry has the remaining time.

**Test.** `TestRetryOfAWaitHasTheRemainingTimeout`.

**Cost.** None.
