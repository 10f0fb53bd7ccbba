# The audit log after a restore or recovery

**Problems.** A tenant's log listed a deny rule as its newest change although a restore had discarded it, and a retried `apply` reported such a write as saved.
Separately, a restore guessed whether the end of a discarded log had been saved, and retracted records from memory when a peer disagreed. A restart in between kept false records.

## Discarded writes

| Option | Assessment |
|---|---|
| Delete or flag the records at the restore | Restoring a later backup brings the writes back, and stores that are down miss the change. |
| A "restore" record in every tenant | One entry per tenant, none for removed tenants, and the previous release panics on a tenant's entry without operations. |
| The tenants' version gaps alone | Exact, but they vanish with the tenant, and shard 0 has none. |
| Compare times with epochs | Needs no new field, but is wrong within one millisecond and under clock skew. |
| Positions in entries, and a lineage in the state | Chosen. It is computed at each read, and travels in backups. |

The lineage is the last command of each epoch from which the state descends. The index before the epoch's first entry would be wrong: the new leader appends an empty entry there, at the index
of the first discarded command. Pages carry the lineage, because the store that holds an entry may have no replica of its shard.

An index alone was not enough. A recovery can continue a deposed leader's log, whose last entries have the indexes of writes that the lost controllers saved. When one of those returned, its
records appeared current. Entries and ends therefore have the term too, and a later term than the end's is discarded. The times could not decide that, because both leaders append for a while.

Entries of earlier releases have no position, and their snapshots no lineage. For live tenants the version gaps decide; otherwise the time does, or the record stays unmarked.

A discarded fence or revocation can remain in force through `--revocations-from`. Deciding for each record whether its effect survived was rejected: records name hosts and tokens, names are reused,
and a key step does not say which key it made. Instead the epoch's first entry gets one record of what its payloads changed. The previous release shows it without an operation.

**Cost.** Three varints in each entry, and about 25 bytes per epoch in each shard's snapshot.

## Unconfirmed writes

The end of a log is stored as `unconfirmed`, unless an entry of the same term at or after it is known to be committed. The `acknowledged` files know that for nearly every acknowledged write.
Such entries do not advance the coverage: otherwise a deposed leader's store would claim to have the writes that replaced its own. That alone would leave them on one disk, so the coverage has a
separate position that makes the other stores copy them. They never overwrite an entry, and a confirmed one overwrites them.

## Hosts in old data

Before feature version 4 a deletion may have left no record, and two heuristics read IDs and audit stores to find one. They missed cases silently. The command now names the absent hosts, and refuses
without `--accept-lost-revocations`. The price is that restoring a newer old backup after an older one needs that flag, and that the operator fences such hosts.
