# A restore under a new name discarded later writes

**Found by** the model that [made a cold start wait for all members](restore-discards-writes-made-after-it.md). A restore was prepared on a controller that the others did not know.
They started first and acknowledged writes, which they discarded when it arrived.

**Cause.** They cannot wait for a member that they do not know: their start is an ordinary restart.

**Fix.** The restore names the prepared member. A controller that would not have waited for it, and whose logs have a command from after the preparation, stops serving and keeps its
logs. `/readyz` says so. The operator keeps the writes with `cluster recover`, or discards them by moving the data directories aside. Refusing every restore under a new name would
have needed no clock, but would have broken the documented order, in which the prepared controller starts first.

My first version skipped controllers that the restore replaces, which a model testing it noticed. They took the restore's record, and `cluster recover` then failed on them.

It also relied on the clocks alone. Any command served since the process's start now counts, and the manifest remembers the refusal.

That still lost the writes if their holders restarted before their first contact with the prepared member, and its clock was ahead.

**An order without clocks.** The operator gives up what was saved before all controllers stopped. Serving again takes an election, so every later write has a higher term. The restore
records the last terms of the backup, of its credentials directory and of each directory in `--revocations-from`, and a controller refuses if it has a command of a higher one.
Comparing indexes too would have refused every restore whose named directory had stopped a moment before the others.

Reading the code for twins gave four:

- A kept controller took part in the election, but missed the write. If the restore replaces a quorum, any entry of a higher term now makes it refuse.
- The prepared member has a known name at another address, so the old one answers for it. It now counts as unknown.
- The restored cluster can serve before it reaches a holder that is a non-voter, or is added later. That discarded its logs. It now does so only if it has joined the epoch before.
- The operator abandons a restore under a known name, or does not stop the others, and starts its directory later. The others now refuse if the clocks show a later write, and they have a later term or have served since their start. (A model testing the fix found the second condition missing.)
  Terms alone would
  refuse the documented procedure whenever the leader changed during the stop, so here a fast clock still hides the writes of that interval, unless the rule below applies:
  `TestKnownIssueAbandonedRestoreOfAFastClockDiscardsLaterWrites`.

**What cannot be fixed.** Let the restore keep no controller that has an entry of the later term. In run A the replaced machines are destroyed before the preparation. In run B they serve
after it, and are unreachable when the restored controllers start. Those have the same files and receive the same messages in both runs: frontends and gateways need not know their
addresses yet, or may be lost too. A is what a restore is for, and must serve, so B does. The holders keep their logs, and `cluster recover` on them brings the writes back.
Dialing the backup's members would cover the reachable ones, but a trial restore beside a running cluster would then stop one of the two.
`TestKnownIssueRestoreThatKeepsNoControllerMissesLaterWrites` shows this.

**Checked** by a model that did not write these arguments.

- The two runs are equal only while the holders are unreachable, and the argument holds for that. For reachable ones, the prepared controller could dial them and stop only itself. That would end
  trial restores beside a running cluster, and needs a query that changes no epoch. It was not tried.
- The abandoned restore had a safe refusal left. If the epoch is in a member's future, its clock cannot order anything. It now refuses if it has served a command since its start, which the documented
  procedure rules out (`TestRunningMemberRefusesAnAbandonedRestoreThatIsAheadOfItsClock`). So a controller that was not stopped needs an operator after a restore from a fast clock.
  Members that have restarted, or whose clocks have passed the epoch, still discard the writes. Recording the terms of cold starts could tell the former from a leader change during the stop, and was not tried.

**Tests.** Those of `overtaken_restore_test.go`, `TestRestoreOfAFastClockDiscardsNoLaterWrite`, `TestRestoreUnderANewNameDiscardsNoLaterWrite`, `TestControllerThatARestoreReplacesKeepsItsLaterWrites`.

**Cost.** Starting in the wrong order needs an operator, also if the later commands were only the controllers' own. So does the right order, if the prepared name or address is new, and
a kept controller has a write from after an election that no named directory has seen. Without a clock, that equals the wrong order.
