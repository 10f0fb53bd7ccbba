# `-o json` omitted fields

Found by a model testing the clients. `apply` without a difference lacked `request_id`, and a failed wait lacked the pending lists.

**Cause.** Both were set only on success.

**Fix.** They are present with empty values.

**Test.** `TestWaitOfWrite/FailedWaitPrintsEveryField`, `TestApplyBesideOtherWriters/ExpectedVersionWithoutDifference`.

**Cost.** None.
