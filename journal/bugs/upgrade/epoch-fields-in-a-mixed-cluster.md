# What an epoch's ungated fields do beside a2b6ac0

**Found by** a model reviewing the log entries: five things at an epoch's start seemed to ignore feature version 4.

**Check.** A cluster of a2b6ac0 was restored, and then moved a port 200 times, added a CA, revoked a token and fenced a host while two controllers were down. This build recovered it on those two.
They ran one release each, then the other, then both this one, and were finalized. After each step a backup from each was decoded and compared chunk by chunk, because the state hash
restarts with an epoch and would not show a difference from its payload. Catalogs, tokens, retained results, state hashes and memberships were equal each time. Only the ledger, the CA's key and the
[list of deletions](../restore/restore-with-a-slow-clock.md) differed, and only while a replica ran a2b6ac0: a replay by this build made them equal.

| Field | Can replicas differ? | Why no gate |
|---|---|---|
| `port_generations` | Yes | No entry reads it. The proposing controller copies it into the entry, from version 4. |
| `recovery_unix_ms` | Yes | Only the audit store and the emergency token's check read it. |
| The CA's key | Yes | No entry's result reads it. A gate would [lose it on every replica](../restore/recovery-imports-ca-without-key.md). |
| Servers' process IDs | No | An entry replaces the whole membership, and a2b6ac0 keeps its unknown fields. |
| The hosts pending at the start | No | It has one: below version 4 the code is that of a2b6ac0. |

**One wrong answer.** In the mixed step, `audit export` exited with 0 although the recovery had lost records. It believed the most complete store, and that of a2b6ac0 knew of no loss.
One store's report of a recovery is now enough. The test is `TestLossInARecoveryIsReportedBesideAStoreOfAnEarlierRelease`, and the fix costs nothing.

**What is left.** A controller that runs a2b6ac0 during the recovery has that release's bugs. If it takes a snapshot before its upgrade, no replay gives it the first three fields.
`TestKnownIssueSnapshotOfAnEarlierReleaseLacksTheRevocationsOfARecovery` shows a later restore that names only such a directory, and revives a deleted host. The CA's key returns with `ca activate`.
Proposing the ledger again at finalization would repair the others, but needs a new command and was not tried.

## A second check, of all changes since a2b6ac0

It found no divergence, and nothing changed.

| Check | Extent | Compared |
|---|---|---|
| Both releases' state machines applied the same random log, at feature versions 2 and 3, with epochs. Each also continued from the other's snapshots. | 336,000 entries, of which 49,000 were saved writes; 960 snapshots each way | Each result, the state hash and the request log's bytes |
| Three controllers were upgraded, emptied, restored and rolled back twice under load, with leaders of each release, and then finalized. Each request was repeated on a second controller. | 12,000 saved and 39,000 refused requests; 16 snapshots sent between controllers | Both answers, the state reports, and all lists after each step |

The first check ignored two intended differences that leave the state equal: the outcome of a reused request ID, and what a host token is told.

`address_releases` and `deleted_tenants` are read only by waits, `is_verified` by one audit store, and `replaced_log_ends` and `archived_progress` by a controller that adopts a restore.
a2b6ac0 skips or keeps each of them, and no entry's result depends on one.
