# Memory layout of the replica

Every gateway and frontend holds all 2,000,000 ports. It must be ready in 3 s, stay under 600 MB, and
forward packets while the garbage collector runs. Controllers and frontends must also capture a snapshot
without stopping writes.

All figures: `go test ./internal/model -run xxx -bench LoadFleet/CASE -benchtime 1x`, one process per case,
pinned to 2 cores of a shared AMD EPYC machine under other load. The state is 2,000,000 ports, 60,000 tenants,
960,000 rules and 360,000 routes and subnets. The 8 shards load one after another on one goroutine. Resident
memory is read at the end of the load, with the default `GOGC`.

## Layout

| Layout | Load | Live heap | Resident | Full GC |
|---|---:|---:|---:|---:|
| Decoded messages in Go maps per tenant (`maps_of_pointers`, one run) | 4.0 s | 888 MB | 1,079 MB | 831 ms |
| Slabs without pointers (one run) | 2.1 s | 321 MB | 524 MB | 9 ms |

The slab layout is the one in use. A port is an 80-byte record with one address of each family and four tags
inline; the rare larger port has a second record. The indexes by ID, address and host are open-addressing
tables of (hash, slot) pairs, and the ports of a tenant and of a host are linked lists of slots. A rule is 24 bytes
plus its terms in a per-tenant array. Names stay on the controller, and tags travel as 16-bit IDs.

An 80-byte record spans two cache lines. Moving IPv6 to the second record would give 64 bytes, but a
dual-stack fleet would then pay 160 more bytes for every port. That variant was not built.

## Loading

The live heap met the goal, but the resident size was 200 MB above it. Ranges are of three alternating runs.
Each row adds to the one before.

| Step | Gateway: load | Resident | Frontend (with host index): load | Resident |
|---|---:|---:|---:|---:|
| Decode whole chunks | 2.1-2.6 s | 521-526 MB | 2.7-3.2 s | 532-565 MB |
| Size the hash tables from the header | 2.1-2.6 s | 488-498 MB | 2.7-3.0 s | 546-550 MB |
| Decode one record at a time into a reused message | 2.0-2.1 s | 355 MB | 2.6-3.0 s | 380 MB |

The guess that rehashing cost much of the time was wrong: sizing the tables saved none. The garbage of decoded
messages was the cause of the extra memory, and removing it saved little time. Shards are independent, so a
subscriber that loads them in parallel divides the time by up to 8.

## Capture and apply

Slab pages of 256 records and each tenant's rule and route arrays are copy-on-write. For one shard of 250,000 ports and
7,500 tenants (`-bench 'SnapshotShard|Apply'`), a capture takes 0.36 ms under the read lock, and encoding its 13 MB
takes 85 ms outside the lock. Moving a random port, with its delta and the construction of the change, takes 2.4 µs.

Deleting a tenant was the one change that cost O(ports of the tenant).

## Bounded steps

A deleted tenant's ports now stay in the table, where readers skip them, and are freed 512 at a time. The hash indexes also resize gradually, and empty pages are
released. Deleting 1,000,000 ports holds the lock for a median of 0.22 ms per step and at most 2.5 ms (`BenchmarkDeleteTenant`, one run on a busy Intel Xeon guest).

Two mistakes showed only in a start with 2,000,000 ports. The first gradual index shrank as soon as the loader had reserved it. And with a decoding goroutine per shard, a
gateway on one core starved its link, took the source for silent, and started its snapshots again for 17 s to over a minute.

A start is still slower than in the first release. In three alternating runs it took 2.0 to 2.5 s against 1.7 to 1.9 on one core, and 0.7 to 1.3 s against 0.6 to 0.8 on four.
The check for unknown fields takes 0.3 s of that. The gateway then has 415 MB against 390; a process of the same build without any state grew by 12.

The loader then stopped checking for unknown fields in a separate pass, and began to overlap its lookups of tenants. Together that took `BenchmarkLoadFleet` from
1.93 and 2.02 s to 1.59 and 1.60 s on one core, in simultaneous runs. The resident size did not change.
