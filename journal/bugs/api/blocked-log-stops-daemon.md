# A blocked log stopped an agent's updates

**Found by** a model testing the packet path. With the log on a hanging disk, one `port attach` or a change of frontend stopped all updates of the host.

**Cause.** Records were written synchronously, some with a lock held. All daemons did that.

**Fix.** A goroutine writes them. The caller waits for at most 100 ms, and after such a timeout nobody waits until the queue is empty. Not waiting at all would lose the last records before a crash.

**Test.** `TestBlockedLogDelaysOneRecordAndReportsItsLoss`.

A model testing the fix showed that a graceful stop during a brief stall lost the queued records, with a controller's audit lines. A daemon now waits for them for up to 20 s
(`TestFlushWaitsForABlockedLogUntilItsTimeout`).

**Cost.** A log that is blocked for more than 4,096 records loses the later ones, [except audit records](../audit/blocked-log-drops-audit-records.md), and then says how many. A process that is killed meanwhile, or whose stop outlasts that wait, loses all that wait.
