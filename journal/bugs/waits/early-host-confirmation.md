# Four ways in which a frontend confirmed too early

**Found** by a model reviewing the code. The simulation found the last, which the first fix had left.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A host that still held a deleted port counted as current. | The host had left an idle session without the frontend noticing. That frontend loaded a snapshot which skipped the port's creation and deletion, saw nothing to send, and settled the session without contact. | After a snapshot, a session confirms nothing until its host has answered. | `TestAbandonedSessionConfirmsNothingThatASnapshotSkipped` |
| A host without a session stayed in the shared claim, which kept advancing. | A session that was forgotten before the next publication, for a deleted host or beyond 20,000 closed sessions, was never published as closed. | It is published. | `TestForgottenSessionLeavesTheSharedClaim` |
| A host reported the version that deleted a port, and still had the port. | A queued task outlived its entry when the tenant left the host and returned. With over 32 due versions, the tick took its one version from that entry, which knew of no unsent change. | Such a task does nothing. | `TestQueuedVersionOfDepartedTenantDoesNotOvertakeItsLaterUpdate` |
| A host got a deleted port after its deletion was confirmed. | After a snapshot that skipped the port, a tick's receipt confirmed the host. A tick without a new version does not advance the host's positions, so a lagging frontend still accepted it. | Only the acknowledgement of an update counts as that answer. | The first test; `TestChurnHistories` |

## In the simulation

Its usual histories caught none of these: every connection's end reaches its frontend, no host is deleted, and there are two tenants. `TestChurnHistories` adds
abandoned sessions, a deleted host, 64 tenants on one host, and a tenant that keeps entering and leaving the hosts. `TestRemovedCheckIsCaught` removes the first
three fixes, and seeds 124, 8 and 20 catch that. With all four fixes, 2,000 seeds passed.

## On processes

| Row | Without its fix | With it |
|---|---|---|
| Abandoned session | A wait said `in_force` while the host ran the port. | Passed |
| Forgotten session | No wrong answer, because waits do not count a deleted host. More than 20,000 sessions that close between two publications were not tried. | Passed |
| Queued task | Not reproduced in 30 s beside 64 changing tenants. The task must stay queued for a round trip and two writes, which needs a throttled frontend. | Passed |
| Lagging frontend | The host started the port after `in_force`. | Passed |

**Cost.** After a frontend loads a snapshot, waits take up to one more tick, and each of its hosts saves one empty update.
