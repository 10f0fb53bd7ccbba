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

## Without a quorum

A controller that is cut off cannot tell whether a quorum exists elsewhere, and diagnostics must work without one. It first answered them with every token of its
table, revoked ones included. Any credential that works there either cannot be revoked, or its revocation has to reach that controller.

| Option (compared by reasoning) | Assessment |
|---|---|
| A second secret in `client.yaml` that cannot be revoked | A leaked file works for good, and upgraded clusters lack the secret when they need it. |
| A controller's credentials directory | `fathom status` with the usual configuration would fail in every outage. |
| Every revocation waits for every controller | One dead controller fails them all. |
| **One token works without a quorum, and its revocation waits for every controller** | Chosen. It is the oldest full operator token without an expiry. One always exists, and it stays the oldest until it is revoked, so an outdated table cannot name a token that was revoked without the wait. |

The revocation is saved first, so a dead controller does not keep a leaked token alive; the call then fails and names that controller. It travels in the certificate
policy, which each controller stores beside its credentials and already reports, so it outlasts an old data directory. An image of the whole machine from before the
revocation, started without a quorum, accepts that one token for `status` and `cluster confirm` again: nothing that it can reach knows better.

Tenants and read-only operators have lost diagnostics while shard 0 has no quorum. The first version also tried the read barrier for their tokens; clients then
reported their own deadline instead of the reason.
