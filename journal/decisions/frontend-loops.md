# Event loops, tenant budgets and narrowed direct rules

A frontend now has [one loop per four processors](../measurements/frontend-cost.md). The budgets and the narrowed rules remain.

## Problem

One lock guarded the replica and all sessions, and every firewall change resolved the affected direct rules under it before any other message left.
A tenant with 1,000 rules, 450 offloaded flows and 30 changes/s (`workloads/rule-churn.yaml`) took other tenants' median boot from 9 ms to over 4 s.
Each direct rule also carried its own port ranges, so 120 of them could exceed the frame limit and disconnect their host for good.

## Structure

Each core has a loop with a fixed share of the hosts. A classic BPF program on the shared UDP port gives each report to its host's loop. Loops hold the
replica's read lock while they compute, so the feed's write lock is its priority. One scheduler per loop, start-time fair queueing with a token bucket
per tenant, replaced the call queue, the pause for the feed, the urgent queue with its starvation rule, the wake-up limit, the fixed slots, the change
rate factor and the polling of waits. The pacer, the windows of unacknowledged updates and the balancer remain.

A stale direct rule lowers only its own tenant's `applied_version` on its host. Rules are resolved and sent in the same step, so the frontend never holds
a result that the host lacks. A new session keeps the host's rules and resolves them later.

## Direct rules under a churning firewall

In `workloads/large-tenant.yaml` (5,000 rules, 10,000 flows, 100 changes/s) most rules have a random prefix. Nearly every flow matches its own 500 of them,
so sharing permission sets saves little, and a change concerns about a fifth of the 20,000 direct rules. That is 400,000 resolutions a second.

| Option | Result |
|---|---|
| Resolve lazily within a budget, and withdraw what is overdue | Built: "Run the frontend as event loops with per-tenant budgets" |
| The same, but first narrow rules to the services in use | Built, and kept: "Narrow direct rules to the services in use while a firewall churns" |
| Patch each set for the changed ports, and send differences | Not built. Estimated at 0.6 cores for the patches, and 160,000 rule updates a second remain. |

Three alternating runs of 12 s each on 32 cores, both workloads side by side. The host withheld 50 to 220 s of CPU time per run. All `large-tenant` runs
and the second narrowed `rule-churn` run are invalid, because the simulator was late.

| | Lazy | Narrowed |
|---|---|---|
| `rule-churn`: frontend cores | 2.06, 1.96, 1.87 | 0.71, 0.71, 0.75 |
| Small tenants' boot p99, ms | 40, 46, 52 | 21, 52, 23 |
| Small tenants' version p99, ms | 58, 53, 67 | 27, 80, 31 |
| `large-tenant`: frontend cores | 5.6, 5.8, 5.1 | 2.7, 2.9, 2.7 |
| Its heavy bytes through gateways | 82%, 77%, 85% | 0.04%, 2.8%, 0.07% |
| Its revocation p99, ms | 30, 40, 56, almost none offloaded | 32, infinite, 677 |
| Packets that the simulator sent late | 8%, 8%, 7% | 5%, 78%, 20% |

Narrowing costs a few packets through the gateways when a flow first uses another port. So it starts only when a tenant's avoidable resolutions take
over 1% of a loop.

## Wrong guesses

- Shared sets were expected to make the lazy design sufficient. They do for rules with tags, not for rules with many distinct prefixes.
- A budget per loop does not protect the feed. With eight loops at a third each, one is nearly always inside a long resolution, and the feed waited for it
  once per frame (`workloads/heavy-permissions.yaml`). Long resolutions are now charged for every loop, and frames that arrived together share one wait.
- Reserving half of the pacer's burst for slice changes starved heartbeats while the pacer was saturated. A late timer now uses the whole burst.
- Rules expired because their reports were stuck in a partition. A timer cannot tell that from an idle flow, so expiry now waits for a round trip on the connection.
- Timers first had the weight of one tenant. When 50,000 flows of 1,500 tenants started together, heartbeats starved, and 5,000 hosts opened 15,800 sessions.
  With the weight of all tenants together, none reconnected (one run each).
- One overdue rule first suspended its tenant's offloads in the whole loop: 109 such rules caused 71,000 rejections. It now suspends only its own host.
- In `heavy-permissions`, steps of 1 ms on all loops still delayed the feed. Charging repeated resolutions for every loop took small tenants' boot p50 / p99
  from 66 / 184 to 13 / 45 ms (one run each, on a busy machine).
