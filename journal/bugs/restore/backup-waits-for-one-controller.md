# A backup waited forever for one controller

Found by a model testing the core. `cluster backup` hung if it selected a controller whose disk had stalled.

**Cause.** The client waited for the first byte without a deadline.

**Fix.** After its timeout it also asks another controller, and uses the first that sends.

**Test.** `TestBackupAsksAnotherControllerAfterTheTimeout`.

**Alternatives and mistakes.** A plain deadline would fail every large backup.

A model reviewing the fix found that it still hung if the others were unavailable for a moment: their retries went to the stalled controller, or ended the search.
A controller now holds one call at most, and the others are asked until they return (`TestBackupBesideAStalledControllerOutlastsAnOutageOfTheOthers`).
That lasts only while the first call is unanswered. At first any two overlapping calls renewed each other without end (`TestBackupFailsIfOverlappingCallsAreAllUnavailable`).

**Cost.** A backup that takes longer than the timeout to start is staged on several controllers.
