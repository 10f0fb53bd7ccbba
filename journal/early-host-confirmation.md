# Three ways in which a frontend confirmed too early

**Found** by a model reviewing the code. Each was then shown with the frontend's state machine on a simulated clock.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A host that still held a deleted port counted as current. | The host had left an idle session without the frontend noticing. That frontend loaded a snapshot which skipped the port's creation and deletion, saw nothing to send, and settled the session without contact. | After a snapshot, a session confirms nothing until a receipt or an acknowledgement has arrived. | `TestAbandonedSessionConfirmsNothingThatASnapshotSkipped` |
| A host without a session stayed in the shared claim, which kept advancing. | A session that was forgotten before the next publication, for a deleted host or beyond 20,000 closed sessions, was never published as closed. | It is published. | `TestForgottenSessionLeavesTheSharedClaim` |
| A host reported the version that deleted a port, and still had the port. | A queued task outlived its entry when the tenant left the host and returned. With over 32 due versions, the tick took its one version from that entry, which knew of no unsent change. | Such a task does nothing. | `TestQueuedVersionOfDepartedTenantDoesNotOvertakeItsLaterUpdate` |

**Cost.** After a snapshot, waits take up to one more tick, and each host without ticks gets one empty update.
