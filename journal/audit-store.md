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
