# A second restore fenced healthy hosts and revoked good tokens

A model testing the operator's tools restored an older backup and then the newer one. Hosts and tokens that only the newer one had were fenced and revoked.

`--revocations-from` compared two states, and took whatever the directory lacked for deleted. The first restore had only discarded them.

Shard 0 now keeps a ledger of deleted hosts, evicted revoked tokens and the fingerprints of retired keys. A restore or recovery passes on the union of all
ledgers and flags, also for hosts and tokens that the backup lacks, so a later restore still finds them. Backups hold the ledger.

| Where to keep it | Assessment |
|---|---|
| A snapshot field from feature version 4 | Fails before finalization, and after the restore of any older backup. |
| Only in the epoch's payload | Backups have none, so the loss of all disks loses every earlier deletion. |
| In a message that earlier releases skip | Chosen. They drop it with their next snapshot, so no command may depend on it. |

For data of earlier releases, absence still counts if the directory's snapshot continues the backup in the same epoch. The end of its log would not do: an
uncommitted tail can be longer than the backup and lack its hosts. Retained results of deletions count too. So does
[other evidence](restore-revives-deleted-host.md) of a deletion in another epoch.

`TestRandomRestoresNeitherUndoNorInventARevocation` compares 150 random sequences of changes, restores, retries and recoveries with a model.
`TestRevocationsOfAReleaseWithoutTheLedgerOutlastARestore` covers old data. The ledger grows by 9 bytes per entry and is never pruned.
