# Refused writes and dry runs did not pay for their time

**Found** by a model testing the limits. Writes that failed at their last operation held a shard for over 500 ms each, and were charged 20 ms.

**Cause.** They were charged their estimate, because their result is small.

**Fix.** They are charged the measured time if that is higher, within the limit per operation that applies to saved writes. The slow operation itself was fixed
in the catalog.

**Tests.** `TestRefusedWriteIsChargedItsMeasuredCost`.

**Cost.** A dry run's time includes its wait for the shard's lock.
