# A blocked log stopped an agent's updates

**Found by** a model testing the packet path. With the log on a hanging disk, one `port attach` or a change of frontend stopped all updates of the host.

**Cause.** Records were written synchronously, some with a lock held. All daemons did that.

**Fix.** A goroutine writes them. The caller waits for at most 100 ms, and after such a timeout nobody waits until the queue is empty. Not waiting at all would lose the last records before a crash.

**Test.** `TestBlockedLogDelaysOneRecordAndReportsItsLoss`.

**Cost.** A log that is blocked for more than 4,096 records loses the later ones, and then says how many. A process that exits while it is blocked loses all that wait.
