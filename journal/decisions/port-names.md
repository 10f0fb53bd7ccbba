# The names of ports in the gateways

Status: built. [The manual](../../docs/dns.md) has the behavior.

## Problem

Gateways answer the guests' DNS queries, but their state had only IDs. It can have 20,000,000 ports and 80,000 changes/s. The ports of an upgraded cluster
predate the names, and their gateways keep running. Frontends need no names, yet a gateway may start from one.

## How a running gateway gets the names

| Option | Result |
|---|---|
| A write per tenant that puts its ports again | A million versions, audit records and pushes that no user asked for. Rejected. |
| Log entries that publish names without a version, behind a cursor | A second kind of feed record, a cursor in snapshots and state hashes, and a state "partly named" in every replica. Rejected. |
| A new epoch | It discards the feed's positions for all roles, and raises every version. Rejected. |
| **A change states the label of a created or renamed port. A gateway that lacks labels reloads that shard.** | Chosen. No command and no stored state is new, and the same code serves a start from a frontend. |

The controller's replica has no labels: a snapshot takes them from the name table. The log's changes have them from the entry that raises the shard to feature
version 5, so state hashes agree.

A shard can still get a write of version 4 after the cluster is finalized, so a snapshot cannot promise that later changes have labels. Instead every creation of version 5
has the field, if only empty, and a creation without it makes the replica discard its labels. Renames need version 5 anyway. A shard thus has all labels or none,
which `NXDOMAIN` needs. A snapshot without ports lacks none, so a new cluster reloads nothing.

A reloading shard gets no changes, so a gateway reloads about 100,000 ports at a time, in random order. In `TestRollingUpgradeAndRollback` the slowest change during
the finalization took 49 ms.

## Layout

| Option | Bytes per port, for 12 characters |
|---|---|
| A Go map from tenant and string to port, and one back | Over 100, with two pointers for the collector (estimated) |
| In the port record | 64 more in every role, and a second cache line for each packet (estimated) |
| **16 bytes by port slot, chained tails of 32, and a hash index without keys** | 33, measured |

A change that keeps the name, such as a move, does not touch the table, because the port gets its slot back.

`go test ./internal/model -run xxx -bench PortLabels`: 2,000,000 ports, and changes of which 80% create or delete a port. The median of three runs on 2 quiet AMD EPYC cores,
and in parentheses the worst, from a first run that was disturbed.

| Replica | Bytes per port | Load, ns per port | Decode and apply, ns per change |
|---|---:|---:|---:|
| No names | 155 | 501 (745) | 1,262 (2,402) |
| Gateway, 12 characters | 188 | 666 (803) | 1,368 (1,499) |
| Gateway, 36 | 220 | 751 (753) | 1,609 (1,632) |
| Gateway, 63 | 252 | 729 (757) | 1,606 (1,632) |
| Frontend, 12 | 155 | 452 (502) | 1,176 (1,181) |

`BenchmarkApplyFeed`, which has no names, held the lock for 820 ns per change before (775 to 1,094) and 764 after (751 to 1,082). At 80,000 changes/s, names of 36 characters cost a gateway 0.03 cores.
A query takes 423 ns in `BenchmarkNameQuery`, with both authentications and no allocation, in a tenant that is in the cache.

## An index only for tenants that ask

The table above has an index for every tenant, which must not slow those without DNS. The options:

| Option | Result |
|---|---|
| Load a tenant's names on its first query | It costs other tenants nothing, but that query needs a controller. Rejected. |
| No index: search the tenant's ports | Each query of a large tenant holds the read lock for milliseconds. Kept for up to 1,024 ports, until the index exists. |
| **Keep the bytes, and index a tenant in deferred steps after its first query** | Chosen |

Separate runs on a busy machine differed by 30%, which hid the effect. `BenchmarkPortLabels` now alternates each batch between a replica with names and one without.
Two replicas without names give 0.98 to 0.99. These are the ratios of the time per change, in three runs on 2 shared AMD EPYC cores:

| Replica | 12 characters | Added bytes per port | 36 characters | Added bytes per port |
|---|---|---:|---|---:|
| Every tenant indexed at once | 1.17, 1.17, 1.18 | 33 | 1.37, 1.35, 1.36 | 65 |
| No query; the undo log copies names without an allocation | 1.09, 1.11, 1.09 | 16 | 1.16, 1.15, 1.15 | 48 |
| **Also prefetch the page table, and look the port up once** | 1.06, 1.04, 1.06 | 16 | 1.12, 1.13, 1.14 | 48 |
| The same after a query of every tenant | 1.14, 1.16, 1.16 | 34 | 1.35, 1.33, 1.36 | 66 |

The prefetch cost indexed tenants with long names its gain: they had 1.24 to 1.26 without it. A snapshot loads in 1.20 to 1.34 times the time without names, and took 1.32 to 1.53.
A profile puts the rest in deletions, which read the name for the undo log. Leaving it in its slot would move that cache miss to the next creation, so it was not tried.

`BenchmarkLabelIndex` indexes 1,000,000 ports in 489 steps. The median step took 0.24 to 0.52 ms in four runs, and the longest 7 to 10 ms, presumably to allocate the last table of 16 MB.

The first design answered `unavailable` meanwhile. In a pool of ten gateways, each attempt would then reach one that had yet to begin. With `indexing`, the agent returns to the first.

## Wrong guesses

- The first protocol fetched long answers in pages, with a checksum. A port has at most 8 addresses, so one datagram of 130 bytes suffices.
- A source repeats an encoded snapshot for 5 s, so the first reload after the finalization can bring no labels. Reloads therefore back off and repeat.
- A rolling restart without controllers could lose the names: each gateway started from a frontend, and was ready before it had found the other gateway. `/readyz` now waits
  for the names, for up to 10 s without progress. Finding a gateway took 0.3 and 4.2 s in two runs, because peers are drawn at random.

## What remains

- If no running gateway has the names and no controller is reachable, internal names fail until one is. Frontends with labels would avoid that, for at least 0.3 GB each in a region.
- Each port pays for the bytes of its name, even in a tenant that never asks. An index stays until its shard is loaded again.
- Frontends receive the labels in each snapshot and skip them, because all subscribers share one encoding.
- The seeded histories replay the log, so they do not cover the reload. Tests of the follower and of the upgrade do.
- The histories catch a query without its version and a gateway that ignores the binding, but not, in some hundreds of seeds, an unverified gateway that answers. A unit test has that.
- Unit tests and the histories each fail if versions are ignored, a query has an old version, a rename is lost, or the index ignores the tenant. Nothing failed without
  the comparison of tenants after equal hashes, so `TestHashCollisionFindsNoPortOfAnotherTenantOrLabel` inserts a collision.
