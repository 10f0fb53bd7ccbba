# A restore under a new name discarded later writes

**Found by** the model that [made a cold start wait for all members](restore-discards-writes-made-after-it.md). A restore was prepared on a controller that the others did not know.
They started first and acknowledged writes, which they discarded when it arrived.

**Cause.** They cannot wait for a member that they do not know: their start is an ordinary restart.

**Fix.** The restore names the prepared member. A controller that would not have waited for it, and whose logs have a command from after the preparation, stops serving and keeps its
logs. `/readyz` says so. The operator keeps the writes with `cluster recover`, or discards them by moving the data directories aside. Refusing every restore under a new name would
have needed no clock, but would have broken the documented order, in which the prepared controller starts first.

My first version skipped controllers that the restore replaces, which a model testing it noticed. They took the restore's record, and `cluster recover` then failed on them.

It also relied on the clocks alone. Any command served since the process's start now counts, and the manifest remembers the refusal.

**What is left.** If only such controllers have the writes, the restored cluster serves, and only their `/readyz` reports it. If the holders restart between the write and their first contact with the prepared member,
only the clocks and the entries after the last snapshots remain, so a fast clock there discards the writes. `TestKnownIssueRestoreUnderANewNameMissesLaterWrites` shows both.

**Tests.** `TestRestoreOfAFastClockDiscardsNoLaterWrite`, `TestRestoreUnderANewNameDiscardsNoLaterWrite`, `TestControllerThatARestoreReplacesKeepsItsLaterWrites`.

**Cost.** Starting in the wrong order needs an operator, also if the later commands were only the controllers' own.
