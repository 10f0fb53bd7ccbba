# A controller's memory and the cost of applying a write

## Problem

At 20,000,000 ports a controller had 804 resident bytes per port, or 16.6 GB. The requirement is 550, and the goal 300. A heap profile at 4,000,000 ports of 91,000 tenants
(`fathom-bench load --memory`) showed where the 520 live bytes per port were:

| Part | Bytes per port | Why |
|---|---:|---|
| Port records, their indexes and lists | 128 | The same in every role |
| Retained results | 112 | The load's last two minutes; this follows the write rate, not the state |
| Names | 106 | Each name twice, each time with a 9-byte scope, in leaves that ascending keys left half full |
| The log in memory and the feed | 65 | Fixed at 260 MB |
| Go maps of each tenant | 40 | Six maps of at least 200 bytes each, and an entry in a `sync.Map` |
| The garbage collector's headroom | +50% | A percentage, although most of the heap has no pointers |

All figures are from 4 shared cores of a busy Xeon VM, and single runs unless stated. That machine is about half as fast as the quiet EPYC of other pages.

## Changes

`go test ./internal/controller/machine -run xxx -bench 'ApplyMixedWrites|RestorePopulation'`. A tenant has 9 rules, 8 tags, a subnet and 20 ports. Each row adds to the one before.

| Step | Bytes per empty tenant | Per tenant of 20 ports | Load of 1,000,000 ports, s | Write, µs |
|---|---:|---:|---:|---:|
| Before | 2,859 | 7,698 | 4.2 | 27 to 28 |
| Keys omit their shared prefix; slices replace a small tenant's maps | 1,706 | 5,220 | 4.6 | 22.7 |
| One map for both directions of a name; a builder for sorted keys; a directory of tenants by name | 1,725 | 5,219 | 2.7 | 21.5 |
| Huge pages | | | | 18.8 |
| The directory replaces the `sync.Map`; a flat index of retained results | | | | 16.3 |

The rows with 28, 21.5 and 18.8 µs ran at the same time. The first two changes were not measured apart; by the profile, the names are three quarters of that gain.

- **Names.** A record holds only the bytes in which its key differs from the previous one. A search then compares only those records that differ where the key does, so it is also faster.
  The 16-byte prefix in the tree's inner nodes had covered too little of a key, so most steps of a search loaded a leaf. It is now 24 bytes.
- **One map.** A small tenant's entries by name and by ID are neighbors, so a write descends the tree once instead of three times.
- **The directory** is keyed by a 128-bit digest of the name, so it holds no strings. Admission reads it without the shard's lock.
- **Huge pages** had been tried before without a gain ([the cost of a write](controller-write-path.md)). A write then cost 340 µs, which hid 3.
- **Headroom.** A collection costs time for pointers. So a large heap may grow by 128 MiB, its scannable size and a sixteenth, and a small one by a second of its allocations, up to 512 MiB.
  The scannable size must be read just after a collection: later it includes the garbage, and the headroom would feed itself.
- **Rules** grow by an eighth instead of doubling. By the profile that is 0.1 GB of the target in each role; it came after the run below.

## The headroom under a bulk load

The headroom for a second of allocations also followed the initial load, and doubled the controllers' peak in `reference.yaml --scale 0.1`. With `GOGC=50`, a load of 200,000 ports took what release 4 takes (275 and 270 MB per controller, against 391).

A load and a high change rate allocate alike, and a similar share survives. A rule that waits for a lasting rate would miss a surge. What differs is the number of writes, so at most 8 KiB of allocations now count for each.
Above about 40,000 changes/s that changes nothing. The gain in latency there has not been measured by itself.

| Peak MB of all processes; 8 s, three alternating runs on 32 cores | Release 4 | Before (longer runs) | Now |
|---|---:|---:|---:|
| 3 controllers | 968 to 991 | 2,200 to 2,400 | 1,038 to 1,082 |
| 4 frontends | 1,504 to 1,530 | 2,100 | 1,712 to 1,739 |
| 2 gateways | 220 to 233 | | 257 to 265 |

About 16 MB of each process's remaining increase are pages of the binary, which processes share. The other 35 MB of a frontend are unexplained; at a smaller size its live heap was the same in both releases.

## At the target

`fathom-bench load --controllers 1 --hosts 500000 --ports 19000000 --tenants 1000000 --large-ports 1000000 --memory`, directly after the load:

| | Controller | Frontend | Gateway |
|---|---:|---:|---:|
| Live, GB | 7.05 | 3.40 | 3.12 |
| Resident, GB | 8.96 | 3.90 | 3.79 |
| Resident bytes per port, with its share of tenants and hosts | **448** | 195 | 190 |
| Resident after a restart, GB | 8.44 | 3.56 | 3.28 |
| Live bytes per host | 354 | 116 | 116 |
| Before, with 576,000 tenants and 1,000,000 hosts: resident, GB | 16.6 | 4.7 | 3.6 |

That controller holds every shard. One of 15 holds a third.

With the names of ports, one run on 6 shared EPYC cores had 9.24, 4.16 and 4.05 GB resident, which is **462** bytes per port in the controller. After 22 s at 30,000 changes/s it had 499. That build allowed 1 GiB of headroom instead of 512 MiB.

## What stands in the way of 300

| Part of the 353 live bytes per port | Bytes | What would shrink it |
|---|---:|---|
| Port records | 78 | IPv6 in a second record saves 16, and costs a dual-stack fleet 160 |
| Names | 75 | Storing each once needs a pointer from the port into a tree whose records move |
| Hash indexes | 38 | Sizes between powers of two would save 10; the prefetcher relies on a mask |
| Retained results, log and feed | 34 | Compressing closed segments; their sizes are part of the replicated state |
| Rules | 21 | Sharing equal rule sets between tenants |
| Lists by tenant and host | 17 | |
| The rest of each tenant and host | 60 | |

None was built: together they might reach 300 live bytes, but not 300 resident ones.

The profile of a write is now flat: 41 allocations take 3 µs, and the searches of names 4. Most of the rest appears to be single cache misses. Only a batch of writes could overlap those,
and at 30,000 changes/s over 30 shards a log entry has one to four.
