# A cordon failed the boots of other hosts

**Found** by a model testing the system, which saw about 1,500 boots fail with `unavailable` during one cordon.

**Cause.** The cordon's barrier fails every write whose hosts were resolved before it, whichever hosts those are, and left the retry to the client.

**Fix.** The controller waits for shard 0, resolves the hosts again and resubmits the write, up to 8 times. That wait does not count as time in the queue.

**Tests.** `TestBarriersFailNoUnrelatedWrite`.

**Cost.** An overtaken write takes a read barrier and a second log entry.
