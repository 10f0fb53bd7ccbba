# IDs that no loss of disks reissues

Nine controllers were restored from a backup, and the five replicas of one shard were erased. The shard started empty and counted its IDs from the
start again. A host that was cut off still had ports with those IDs, and 348 to 718 packets crossed tenants, in five of five runs.

The first barrier is that such a shard does not start. It took its history only from its own replicas and from a marker file of the first epoch. It now
also counts the configuration that shard 0 has recorded, and an epoch above 0, which always begins with data. A leader reports its configuration only
once it serves; otherwise a power loss just after the first election would have looked like erased disks.

That does not cover replicas that all return on older disks, which cannot be told from a cold start. So the counters need a source outside the disks.

| Option | Assessment |
|---|---|
| Jump to the clock after a start without a leader's grant | Needs a new log entry, and must be committed before the first write. IDs are dense between jumps, so two starts with the same wrong clock repeat whole runs of them. |
| Jump by a random amount | Independent of clocks, but counters then run ahead of later epochs, which several checks compare them with. A collision is rare, and again repeats a whole run. |
| A high-water mark at the witnesses | Writes would depend on gateways. |
| Raise the counter to the time of every command | Chosen. Entries already carry the leader's time, so it needs no new command or state. With a clock that was set back, an ID repeats only if the microsecond does. |

The first version was `max(counter, time)`. One leader whose clock is 230 days ahead would have turned that into a plain counter for 230 days, also
across a restore. A counter that is ahead therefore advances by half the elapsed time.

Token IDs had the same fault: a token is a signature of its ID, so a lost tenant token would have become valid as the next token created.

The cost is that every ID takes 9 bytes as a varint, instead of 2 to 4. Every option has that cost, because a new cluster cannot be told from an erased one.

What remains: while a counter is ahead of the clock, a restore takes the resources created meanwhile to be newer than its epoch. Their ports' generations
then do not jump, and waits for them do not count hosts that lack the epoch.
