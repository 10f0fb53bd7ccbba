# After a restore with a slow clock, a wait confirmed a discarded tenant

**Found by** a model testing the operator's tools. The prepared machine's clock was 60 s behind.

**Cause.** The epoch came from that clock. IDs follow the leaders' clocks, so those of the last minute counted as the new epoch's.

**Fix.** The epoch also follows the last command of each log in `--revocations-from`, and for a recovery in the prepared directory.

My first version had no bound, and a model testing it moved an epoch a day ahead with one write. Commands more than an hour ahead are now ignored.

That left a restore without a directory, or with a clock that is over an hour behind. No epoch can be above IDs that nothing has recorded, so the wait no longer relies on that.

| Option | Assessment |
|---|---|
| New tenants start at the epoch's version | Needs no state, but clients expect version 1. |
| A hash of the epoch in each ID | Only probable. |
| Record the epoch's deletions | Chosen. A missing tenant without such a record is `not_found`. |

A shard keeps its last 65,536 deletions, where earlier releases skip them, so this needs no finalization. After a snapshot of such a release, the IDs below its counter are judged as before.

**What cannot be fixed.** While an earlier epoch is ahead of the clock, a restore on machines that do not know it has to be repeated, as `/readyz` says. In run A, a restore is prepared and
abandoned, a second one serves, and the first directory is then started by mistake. In run B, the second one comes first, from a fast clock. The prepared controller has the same files in both, and
meets the same later epoch. Raising its own would discard acknowledged writes in A, so it must not in B. The repeated command knows that epoch, and is the operator's decision.
`TestKnownIssueRestoreOnNewMachinesMustBeRepeatedAfterAFastClock` shows it. If another controller still has a disk of the later epoch, the prepared one follows that, and only its log and
the epoch in `fathom status` show that the restore had no effect: `TestKnownIssueEpochOfAFastClockReplacesARestoreOnANewMachine`.

**What is left.** A gateway takes an absent host for deleted only if its ID is below the registry's counter. After a restore with a slow clock, a discarded host's ID can be above that, and the gateway
does not answer its fence query: `TestKnownIssueHostThatARestoreWithASlowClockDiscardsIsNotDeleted`. Answering for every unknown host would let a lagging gateway end a new host's offload.
The query could carry the host's epoch, which changes the packet format and was not tried.

**Tests.** `TestEpochFollowsTheCommandsOfAFasterClock`, `TestWaitFindsNoDiscardedTenantAfterARestoreWithASlowClock`.

**Cost.** A restore reads those logs once more. After a restore or recovery, a shard's snapshot grows by up to 600 kB, and a wait for a deletion that 65,536 others in its shard have followed gets `not_found`.
