# Where audit records are kept

The replicated state held five numbers for each of a tenant's latest 1,000 to 2,000 versions. They did not say what changed, and a tenth of a second
of writes at the default quota erased them.

| Option | Assessment |
|---|---|
| Keep requests in memory for a fixed time | One hour at 5,000 writes/s is 2 GB on every controller and in its snapshots. |
| A ring for each token | Protects an operator's records, but a stolen token still erases its own. |
| Lines in the process log | No list by tenant, and each record has one copy. |
| A Pebble store on each controller | Chosen. At 50,000 writes/s it took about 0.7 s of a 10 s profile, or 3 µs per write. |

The store is outside the replicated state. It is synced before a snapshot replaces log entries, so a replay restores what a crash loses. A controller that
loaded a snapshot has a gap; versions are consecutive, so a list sees it and asks the others. The costs are that backups no longer hold records, and that a
tenant writing at its limit for hours can still fill the store, which then deletes its oldest hour for everybody.

## Gaps are copied

Merging at list time was not enough. After each controller's disk had been erased in turn, the export fell from 11,845 to 338 records, and said that it was complete.

| Option | Assessment |
|---|---|
| Records in the snapshots | Every snapshot would write up to gigabytes again. |
| Records sent with a snapshot, before it is installed | A replica would not vote for minutes, and a corrupt or failing audit store would still need another mechanism. |
| Finding gaps by the tenants' versions | Blind to deleted tenants and to the changes of shard 0 |
| Each store knows its gap in each shard's log, and copies it in the background | Chosen. Readiness and the promotion of a new replica wait for it. |

The positions are written in the same batches as the records. So a store may now drop records while its disk fails, and a snapshot need not fail with it: both
leave a gap. Before, a failing store reached 315 MB in memory against a limit of 128 MiB.

A copy selects records by time, since the keys have no log index. It starts a minute early, and from the beginning if the leaders' clock has stepped back by more.
A shard has one gap, so two that overlap in time on all replicas can be reported as a loss although the union is complete.

Stores of c72763b do not know their gaps. When the upgrade is finalized, each copies from all others, and the result is taken as complete. Earlier losses therefore go unreported.
