# A second check of feature version 5

A model that wrote none of the code tried the fixes of the checks of [restores](check-of-restores.md), [clients](check-of-clients.md) and [fences](check-of-confirmed-fences-and-upgrade.md),
and those of the [known limits](../decisions/known-limits.md). Each process had its own network namespace. Hosts were simulated. Each trial ran once, unless it gives a count.

## Finds

| | What happened | In 563cfc69 | Result |
|---|---|---|---|
| 1 | A restore kept 3 of 7 controllers, and was given up after one had joined. The four others adopted its epoch from that one, and then refused a recovery, although their logs were intact. The manual said to move those aside. | Worse: the kept ones discarded their logs too | Fixed later: `TestLeftOutMemberReturnsFromAnAbandonedRestore` |
| 2 | Three of seven controllers had joined a restore that was given up. They were a minority, but the majority of four shards, so the manual's steps ended without a serving cluster. | Not tried | The manual names `cluster recover`, which kept all writes. |
| 3 | The removal of a running controller of a2b6ac0 raised the feature version while it still voted, so it stopped. Of three controllers the others finished the removal. Of two, the other had no quorum until the stopped one was upgraded. No write was lost. | It does not raise the version | Open, and in the manual. It has no test, because the tests build only the previous release. |
| 4 | A retried `apply --request-id` that could not confirm its write advised a retry with the random ID of its confirming write. | No | Fixed: `TestRetriedApplyDoesNotReportAnUnrecordedWriteAsSaved` |

For find 1, a refusal in memory would not outlast a restart, and a left-out majority could then serve beside the restore. So the manifest now keeps the former record. The member returns to it only when the prepared controller, whose marker then refuses the restore, shows that epoch, and it does not adopt the restore again.

For find 3, a leaving member was made to delay the raise while it votes. Then no removal ended, also of a dead member: its votes move only after the write that needs the raise. That change was dropped.
Delaying the raise while it is reachable was not built, because it would block the removal among three controllers, which now succeeds.

## What held

| Area | Trial |
|---|---|
| Mixed releases | 5 controllers: empty disks refilled from the other release in both directions, a rollback, the new release's backups restored by each release, and a recovery, all with mixed starts. Each controller listed every audit record, and the new ones counted exactly the 27 and then 57 discarded writes. |
| Restores | 6 each with 1, 3 and 7 controllers, in random orders of starts, 4 of them with a crash of the prepared one. Also a prepared controller that was cut from one of 3, or crashed after one of 7 had joined. Each served the backup once all could meet. |
| CAs and tokens | Five backups from before, during and after two replacements of the CA, restored out of order. None was refused, and a revoked token stayed so. |
| Port lists | 7 controllers, each page from a random one, during 6,100 renames and 10 restarts, pauses and empty disks of the leader: 198 lists had each port once, and none was aborted. So had one list across both releases, finalization, renames and a restart of all. |
| Their memory | Over 864,000 renames a controller's resident memory rose to about 180 MB, and stayed there for the last third. A page token from before 108,000 renames got `aborted`. |
| `cluster remove` | From 7 controllers to 1, each through the removed one alone, twice beside a paused peer. Two more with the removed one cut off midway. All succeeded. |
| Fences and waits | With the leader, or 4 of 5 controllers, cut from all servers, a fence was confirmed in at most 1.4 s. With the leader cut, an isolated host stayed pending, also after a restore, and waits ended within 1.5 s of its return. |
| A fenced host on an old disk | Cut from the frontend, its VMs ran again, which is a [known limit](../bugs/sessions/host-on-old-disk-enforces-less.md). None of 600 requests was answered, and the VMs were removed when it reconnected. A host that is also cut from the gateways was not tried. |
| `apply --request-id` | Repeated after a crash of all controllers, with read-only credentials, and with tenant and read-only tokens. Each file took effect once. |
| Histories | The checker with 7 controllers for two minutes, at 1e9959f3: no violation in 119,000 records and 27 faults. |

## The changed tests

| Test | Verdict |
|---|---|
| `TestEpochWhoseOnlyCopyIsErasedDoesNotServe/restore` | As strict. It still requires that no member serves. It no longer reaches "no member has a replica", because the erased members do not join; the case of a recovery does. |
| `TestRestoreOfAFastClockDiscardsNoLaterWrite` | As strict. Only the prepared member's reason changed, and the writes are still verified. |
| `TestReleasedLogsReplayToTheSameBytes` | Stricter. It skips only a chunk with nothing but the lineage. |
| `client/response_limit_test.go` | Weaker. No test shows that `New` applies the limit or reads the largest page: with the limit 0 in `New`, its tests pass. The earlier test required the refusal at 134,217,728 bytes. The test now goes through `New`, and fails with that mutation. |
