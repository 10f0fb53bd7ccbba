# Token revocation

## Problem

One test run in many accepted a revoked token on a controller that had been paused. A controller trusted its token table for 600 ms plus
twice its latest round trip, and a revocation waited 600 ms. A report that was queued during the pause is measured as a round trip of the
pause's length, so the limit grew with the staleness that it was meant to bound. Diagnostic calls did not check the table's age at all.

## Options

| Option | Why not |
|---|---|
| A read barrier on shard 0 for each call | It needs no clock, but adds two round trips to every write. |
| Revocation waits until every controller confirms | One dead controller would prevent revocation. |
| A barrier in each tenant shard, checked by its state machine | It needs no clock and no round trip, but a new stored field, a quorum in every shard, and the old mechanism until finalization. |
| **One constant lease, and a read barrier when it has ended** | Chosen. It assumes only that monotonic clocks run at similar rates. Distant controllers pay the barrier instead of extending the lease. |

Diagnostics try the barrier too, and use the old table only if it fails. That remains necessary: a controller that is cut off cannot tell
whether a quorum exists elsewhere, and diagnostics must work without one. Such a call now takes 0.6 s longer.
