# A refused write was saved by its retry

A model testing the core reused a request ID with other content, got `OUTCOME_REFUSED`, and retried. After 13 s the first request's record expired, and the
write was saved. That refusal was the only one without a record, because its key was taken. System commands had the same fault.

From feature version 4 it is retained under a key derived from the ID and the content. Any refusal that is repeated after 50 s is retained anew, so each holds for a
whole retry window. Before version 4 replicas must retain what a2b6ac0 does, so the answer is `OUTCOME_NOT_SAVED` with the same code and message.

The tests are `TestRefusedWriteStaysRefusedWhileItIsRetried` and `TestSystemCommandWithAReusedIDIsRefusedOnlyIfThatLasts`. A new request costs five map lookups instead of one.
