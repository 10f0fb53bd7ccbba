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

## Wrong guesses

- The first protocol fetched long answers in pages, with a checksum. A port has at most 8 addresses, so one datagram of 130 bytes suffices.
- A source repeats an encoded snapshot for 5 s, so the first reload after the finalization can bring no labels. Reloads therefore back off and repeat.
- A rolling restart without controllers could lose the names: each gateway started from a frontend, and was ready before it had found the other gateway. `/readyz` now waits
  for the names, for up to 10 s without progress. Finding a gateway took 0.3 and 4.2 s in two runs, because peers are drawn at random.

## What remains

- If no running gateway has the names and no controller is reachable, internal names fail until one is. Frontends with labels would avoid that, for 0.7 GB each in a region.
- Each port pays for its name, even in a tenant that never asks. Loading a tenant's names on its first query would need a controller at that moment.
- Frontends receive the labels in each snapshot and skip them, because all subscribers share one encoding.
- The seeded histories replay the log, so they do not cover the reload. Tests of the follower and of the upgrade do.
- The histories catch a query without its version and a gateway that ignores the binding, but not, in some hundreds of seeds, an unverified gateway that answers. A unit test has that.
