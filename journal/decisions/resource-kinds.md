# A resource kind as a registered unit

## Problem

Public addresses, NATs, load balancers and address groups are to become kinds of tenant resources, and pools and uplinks kinds of
shard 0. At 563cfc69, routes were named in 55 handwritten files, mostly as a case of a switch or an element of a list. Reading those
showed that a forgotten case failed silently: the operation was open to tenant tokens, escaped the memory limit, and survived a rollback.
A stored name had 3 bits for its kind, and seven values were in use.

## Decisions

**The catalog imports the kinds, not the reverse.** `internal/controller/kinds` has the interfaces `View` and `Write`, and the catalog
lists the kinds in one line. Registration from a blank import would let a binary or a test fixture run a catalog without some kind. The
CLI and Terraform have such a line too. In the model a kind registers itself, because the code that uses its table imports it anyway,
and a process that lacks a kind stops at its first mutation.

**A policy's zero value refuses.** An operation states whether a tenant's token may submit it and whether it is exempt from the memory
limit. An operation that is not registered gets neither.

**Operations are found by the Go type of their oneof case.** A map lookup replaces the switch. It also lets a test define a kind
without touching the API: a struct that embeds a generated case is a case itself.

**The kind takes the shard's bits in memory, and a second field in snapshots.** IDs follow the clock in microseconds and have 59 bits, so
a wider shift would overflow. A key with a separate kind would have enlarged every name. But all tenant IDs of a shard end with the same
8 bits, so the kind replaces those, and the order of keys is unchanged. In a snapshot the former value 7 means "see `generic_kind`". So
the bytes are the same until a kind of feature version 5 exists. Page tokens never contained the kind. The limit is now 256 kinds.

**One undo log, with two arrays.** The catalog's steps are functions. A function for each port or rule would allocate in every replica
for every change, and one array of records would take about 100 bytes for each of the catalog's steps. So the log is a list of functions
in which nil stands for the next record. The shard reuses its memory, which saves allocations in the catalog.

**Routes keep their encodings, and their table stays inline.** They share the table with subnets, which a packet's lookup needs, and
an interface would add a cache miss to each routed packet. So five files of the catalog still use the routing table, for subnets.
The generic encoding has no user in the product yet. The test-only kind `widget` covers it in the model, the catalog and the frontend.

**Subnets, ports and rules are registered but built in.** They share the allocation of addresses and tags, and their plans in `apply`
depend on each other. They go through the same dispatch, policies, quotas and tests.

**The read calls stay typed.** Generic handlers would save the two methods in `reads/read.go`, but the compiler would then no longer
report a missing one.

**Stored results omit later kinds.** A write's result and its refusal are in the request log, and so in snapshots. A tenant's quotas, its
counts and the list of kinds in one refusal therefore follow the entry's feature version.

## Evidence

`TestReleasedLogsReplayToTheSameBytes` was written first, and its digests come from 563cfc69. It hashes results, refusals, dry runs, feed
records, the state hash, and the snapshots of a controller and a replica, across feature versions 1 to 4, reloads and epochs. Besides
the three logs in the repository, 24 logs with 1,918,830 writes (404,210 saved) gave equal digests. The first version of the test differed
from itself: settings and departures are stored in the order of a Go map, and a goroutine's timing decided the order of ports.

A real address group was added in a scratch copy, without its effect on packets. It needed three new files and edits to three `.proto`
files, `reads/read.go`, two lists and the samples; Terraform and the checker add a descriptor and a model. The replay digests did not change.
Three tests failed only because they listed every quota or section, and were corrected. Fifteen mistakes were then planted, such as a
missing rollback, policy, effect, copy-on-write or export field, and each failed a test. An empty effect would have passed until then.

| Median of 75 runs, in random order | 563cfc69 | Now | Allocations |
|---|--:|--:|---|
| Delete and create a port | 7.47 µs | 7.45 µs | 60 to 55 |
| Delete and create one of 8 rules | 6.56 µs | 6.33 µs | 67 to 62 |
| Delete and create one of 1,000 rules | 7.25 µs | 7.20 µs | 71 to 66 |
| Boot 1,000 ports | 3.41 ms | 3.20 ms | 21,144 to 20,141 |
| Apply a move in a replica | 2.36 µs | 2.36 µs | 11 |

The machine was heavily loaded. A first series of 7 runs, with the old build always first, showed the new catalog 6 to 30% slower, and
unchanged code 18% slower. The series above replaced it. `policy.Resolve` is unchanged within that noise. A capture copies 16 more bytes
for each tenant, and a controller keeps about 100 more.

## Not solved

- A generic body is decoded while the replica is locked. Rules are decoded before, and a group of 100,000 prefixes will need the same.
- Shard 0 stores generic resources, but has no registered operations: its commands and calls are written for each kind.
- `ListResources` pages by name, so a kind that can be renamed needs its own cursor, as ports and subnets have.
- `apply` has four positions for a section's operations. A kind whose order depends on the data needs more.
