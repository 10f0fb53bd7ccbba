# An independent check of restores, acknowledgements and the audit log

A model that wrote none of the code listed the promises below, and checked them on clusters of 3, 5 and 8 controller processes. Clients created ports under recorded request IDs.
After each step, the tenants' ports, the export and each tenant's list were compared with that record. Each fix has a test that failed without it.

## Finds

| Promise | What happened | Fix and test |
|---|---|---|
| An abandoned restore discards no writes | The operator started the prepared controller and one peer, and then put the old directory back. That peer made the four intact controllers discard their logs. | Members adopt an unserved restore only from the prepared one. `TestMemberOfAnAbandonedRestoreMakesNoPeerDiscardItsLogs` |
| A restore never silently yields | Of two prepared restores, the mistaken one had a fast clock, and the cluster served its backup. | A restore yields only to one of the same backup. `TestRestoreDoesNotYieldToThatOfAnotherBackup` |
| A repeated restore abandons the first | Found by reading: the slower of two commands overwrote the other's marker. | It reads the marker again before the write. `TestRestoreAbandonsOneThatWasPreparedWhileItRan` |
| A write is acknowledged only once it is recorded | With all credentials read-only, `apply --request-id` exited with 4, and its repetition with 0, because it only read. | The repetition sends a write that the shard refuses, and records. `TestRetriedApplyDoesNotReportAnUnrecordedWriteAsSaved` |
| `status` is where troubleshooting starts | It listed no problem while every write failed for that reason. | `TestStatusNamesAControllerThatCannotRecordWrites` |
| No discarded write appears current | After a recovery from a deposed leader, a lost controller was added again. Four of its eight discarded writes were `saved`. | Records have the term. `TestRecoveryFromADeposedLeaderMarksTheReplacedWriteAsDiscarded` |

## What held

| Promise | Trial |
|---|---|
| An interrupted restore can be finished or given up | 20 random rounds: SIGKILL of the command and of all starting controllers, copies of the credentials, `cluster recover` on the prepared directory, and starts of 563cfc69 in between |
| The operator is not locked out | Empty machines with the command run on each; a command run as root with umask 077 for a controller of another user; an unreadable marker; four concurrent commands |
| One writable credentials directory is enough | Read-only and full file systems, and a blocking file, on one, two and three of three controllers. Nothing was acknowledged with three, and each retry took effect once. |
| An upgrade stops at unwritable credentials | Each upgraded controller failed `/readyz`. Its writes succeeded once one of 563cfc69 could record them. |
| `discarded` is exact | Restores of an older, a newer and an intermediate backup under load, restarts and a recovery, read from each of 5 and of 8 controllers |
| A deposed leader's writes are not shown as saved | With its packets dropped, it appended five. They were `unconfirmed` if no disk showed the later term, and absent otherwise. |
| The lineage and `keep_revocations` harm no mixed cluster | Snapshot transfers in both directions under load, 25 s of state comparisons after each, a rollback, and each release's backup restored by the other |
| Data of all four releases restores | Deleted and fenced hosts stayed fenced. After a restore of an older backup, the three releases below feature version 4 led to a refusal with exactly the absent hosts. |

## The tests

Of 25 mutations of the audit flags, the archive of discarded logs and the list of hosts, four survived: the preference for a copy with a position, the exception for a rolled-back shard, the command's
call of the host check, and an unconfirmed record in a retried `apply`. Each has a test now. The replay against 563cfc69 skipped any chunk with an audit log but no deleted tenants; it now skips only
one that has nothing but the lineage.

## What stays

- After the restore of a backup that 563cfc69 took of a restored cluster, 13 discarded records of removed tenants appeared current. That release drops the lineage.
- An `unconfirmed` record of a deposed leader loses `discarded` when a later backup is restored that reaches its index. It stays `unconfirmed`.
- Reads, and an `apply` without a request ID that finds no difference, show a write that is not recorded yet.
- The marker has no lock, so two commands that end within one fsync of each other can still lose an entry.
- A controller of 563cfc69 still adopts an abandoned restore from any peer, and yields to the restore of another backup.
