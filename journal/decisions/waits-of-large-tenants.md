# Many waits of one large tenant

## Problem

`region.yaml` has a tenant that boots 15,000 VMs a second on up to 430,000 hosts, and 2.8% of its callers wait: 420 waits a second. No smaller scale shows what that costs, because both factors shrink.

- Admission charged a wait 25 ns per port and 20 µs per frontend: 27 ms there. A controller would have admitted 36 a second, in a run without any fault.
- A wait that [the rule](in-force-rule.md) has not decided after 1.1 s lists all hosts under the shard's lock, follows their claims, and at its timeout sorts their names. One stall of that length starts 460 of those.
- Each undecided wait evaluates the rule again, up to 300 times a second. With about 2,000 in progress, that was 35% of a controller's profile in `region-large-tenants.yaml` on 5 overloaded cores.

## Options

| Option | Assessment |
|---|---|
| Only lower the charge | It was the only bound on the second cost. |
| One scan of the claims for all waits, which sorts the hosts by the last wait that they confirm | Exact, but a second mechanism beside the watch. Not built. |
| A budget of time for evaluations | Evaluations that wait for one lock are charged together, and leave a debt of minutes. Rejected by reasoning. |
| **Let a later version stand for earlier ones** | Chosen, for tenants of 10,000 ports or more |

- At most two evaluations of a tenant run at a time. One that passes also passes the waits with an earlier version that had read shard 0 before it started, so it knows their fences.
- Two watches of a tenant are exact. Further waits share one per 400 ms ([now less](../bugs/waits/batch-delays-waits-of-large-tenants.md) below 400,000 ports), of their highest version. At its timeout each wait removes the hosts that have its own version, if at most 2,048 are pending. Above that, its count and names are an upper bound.
- The charge is a constant 350 µs.

## Results

One controller, 500,000 hosts without agents, and a tenant of 950,000 ports: 3,000 boots and 430 waits a second for 12 s, each with a timeout of 5 s. No wait can succeed, which is the most expensive case. Everything shared 5 cores of a Xeon VM; one run each.

| Build | Waits answered | Writes refused | Write p50 / p99, ms | Controller CPU s |
|---|---|---:|---|---:|
| Before | 0 of 3,008 | Over 12,000 | Not recorded | 98 |
| Shared watches | 7 of 4,692 | 3,177 | 95 / 1,004 | 94 |
| Plus the charge, one lock of shard 0 per 1,024 hosts instead of two per host, and lists that last 10 µs per host | 5,143 of 5,143 | 0 | 2.2 / 112 | 40 |

I expected the shared watches to suffice. The few that remained took that lock for each pending host, 20 times a second. The last row's three changes were not measured apart, nor was the sharing of evaluations.

Without a fault, on 32 EPYC cores: 15,000 boots a second for 10 s in a tenant of 200,000 ports, on 20,000 hosts with agents. Three alternating runs of 0606672f and 50de757b, which has other changes too.

| | Waits that failed, of 4,740 | In force p99 | Boot p99 | Controllers' cores | Verdict |
|---|---|---|---|---|---|
| Before | 256, 178, 211 | Infinite | 42, 51, 25 | 3.8 to 4.1 | Failed |
| After | 0 | 86, 89, 73 | 31, 29, 24 | 3.3 to 3.6 | Passed |

`large-tenant-waits.yaml` runs the shared paths under faults and the checker; one run passed.

## What remains

Listing 430,000 hosts holds the shard's read lock, up to 2.5 times a second while waits are late. That is probably the 112 ms above.
