# Writing only at feature version 4 or later

## Problem

Eight known issues existed only below feature version 4, or beside processes of that time, and about 400 lines worked around
such processes. Dropping the support for a2b6ac0 was not enough to delete them: 563cfc69 also runs in a cluster that was never
finalized, and the restore of an old backup lowers the version again.

## Decision

This release applies the entries of every version, but proposes none below 4. All proposals get their version from
`Set.GetFeatureVersion`, which refuses. When every controller has declared this release, the leader of shard 0 raises the version to 4.

What a controller does on older data until then:

| Option | Result |
|---|---|
| Exit at the start | The version is known only after the log is replayed, and may rise later in it. Old data directories could never be opened. |
| Raise the version at once | An a2b6ac0 majority stops at that entry, so the first upgraded controller would cause an outage. |
| Refuse old controllers in the Raft handshake | The hello of 563cfc69 declares no version, so it cannot be told from an older one. |
| Replicate and serve reads, and refuse writes as `unavailable` | Chosen. Clients go on to another controller, `/readyz` stops a rolling upgrade at its first step, and a rollback stays possible. |

Raising to 5 would have been simpler, but would take away the rollback to 563cfc69 without a command.

## Details that mattered

- A controller that is down counts with the release that it last declared. Ignoring it would let two upgraded controllers that start
  first stop a third, old one. But a restore's members have declared nothing, and those must not count, or a restore would wait for all of them.
- The repair of bindings and the barriers of tenant shards read the version directly, and would have logged entries below 4.
- A link has no message for a refusal. So the controller keeps the reason for `fathom status`, and the old process only logs that its link ended.
  An a2b6ac0 gateway dials again about five times per second and controller, which is harmless for tens of them.

## What remains

While an unfinalized cluster has controllers of both releases, one of 563cfc69 still accepts writes at version 3, and an upgraded leader appends them
without the check of revoked tokens that a 563cfc69 leader makes. That equals the behavior of a leader of a2b6ac0, and ends with the raise.

## Version 5

The same rule now holds for version 5, and the code that served only daemons of 563cfc69 is gone: the abilities of agents with their errors in waits and traces,
frequent ticks for hosts without hints, uncompressed snapshots, three flags of the hello, Terraform's detection of renames, and the fallbacks for unknown methods and fields.
A release 5 frontend that still has such an agent keeps excepting its tenants, so a wait there times out instead of failing at once.

The timers that stand for a fence's confirmation remain. An upgraded controller serves waits in a cluster that is still at version 4, whose other controllers can log fences.
