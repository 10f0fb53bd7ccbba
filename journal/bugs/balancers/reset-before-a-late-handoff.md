# A public connection was reset before its backend's late handoff

**Found by** `load-balancers-public.yaml`, with seed 583564733. A backend moved away from a host that had no session. Five seconds later, the segments of its connection reached another backend, which a real guest answers with a reset.

**Cause.** The former host learns of a move only through its session, so it sent the entries 6.4 s late. The new host forbade a reset for a fixed 5 s.

**Open.** Two fixes were undone, because an independent tester showed that each broke more than the bug does, which release 5 has too.

| Attempt | What it broke |
|---|---|
| edfb6c6f: a port that has arrived as a backend forbids the reset until its handoff starts, for up to 10 minutes. | A backend that moved from a dead host with its sockets dropped the final attempt, so all its connections stalled. Without any fault, a port that got its tag while it was unbound awaited a handoff that no host owed. The load balancer then reset no connection of a removed backend. By the code, so does any start 10 minutes after a stop. |
| 239afd23: after 5 s, that backend takes a final attempt although the reset is forbidden. | It also took the segments of another backend in transit, and its guest reset 9 and 16 of 60 healthy connections. |

A fix must know that a former host owes a handoff, which the new host cannot tell. It must also send the final attempt to the backend that awaits it, which a gateway does not know.

**Test.** `TestKnownIssueMovedBackendAllowsAResetBeforeALateHandoff`.
