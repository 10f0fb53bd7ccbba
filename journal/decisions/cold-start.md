# The start of all servers at once

## Problem

After every controller, frontend and gateway is killed, each promise must hold within 60 s of their start. At the target, 110 frontends and 40 gateways then each load 1.3 GB from the
controllers: 200 GB in all.

## The stages

Measured with the whole target state (20,000,000 ports, 1,000,000 tenants, 500,000 hosts), one server of each role, all on the same 4 cores of a busy Xeon VM. One run, before the changes below.

| Stage | Ready after, s | CPU s | Estimate for 15 controllers of 8 cores, and servers of 4 |
|---|---:|---:|---|
| A controller loads its snapshots, and replays its logs | 42 | 102 | A third of the shards: 5 s. With 5 controllers, 13 s. |
| A gateway loads the state | 48 | 28 | 8 s, with decompression |
| A frontend loads the state | 51 | 36 | 10 s |
| The snapshots cross the network | | | Below; it overlaps the loading |
| Hosts connect | | | 1 s of backoff, and a few seconds of handshakes. Not measured at this size. |

| The network, at 10 Gbit/s per controller | 15 controllers | 5 |
|---|---:|---:|
| Before, if evenly spread | 11 s | 32 s |
| Before, from the first controller that offers a shard | Up to 53 s | 160 s |
| Now | 3 s | 9 s |

So the estimate is 20 to 25 s with 15 controllers, and 30 to 35 s with 5. It has not run on that many machines.

## What failed at a congested controller

3 controllers, 2 frontends and 10 gateways with 1,000,000 ports, on those 4 cores. `tc` limited each controller's feed to 64 Mbit/s. That gives a subscriber as long a transfer as 5 controllers
at 10 Gbit/s do at the target, and each link as little bandwidth as they would at 1 Gbit/s. One run each, and two of the last.

| Build | Last server ready, s | MB sent |
|---|---:|---:|
| Before | None within 75 s | 1,640 |
| Without compression | 55 | 1,025 |
| Without the bound on a frame | 19 | 314 |
| All three changes | 19, 15 | 221, 195 |

1. **Frames.** A frame had one chunk of every shard, about 5 MB. A subscriber hears nothing until a frame is complete, so it took its source for silent, and asked another for all snapshots again, without end.
   A frame now has 64 KiB of all snapshots together, or one chunk, and the shards take turns.
2. **Compression.** A source compresses a snapshot once for all subscribers. A subscriber of the previous release does not ask for that, and gets its own.

   | Codec, on 24.5 MB of chunks | Size | Compression, MB/s | Decompression, MB/s |
   |---|---:|---:|---:|
   | S2 | 44% | 380 | 890 |
   | **Zstandard, fastest** | 28% | 98 | 466 |
   | Zstandard, default | 26% | 65 | 490 |

   It costs a subscriber 10% more CPU at its start, and more than doubles a source's time for one snapshot. A single server's restart pays that too.
3. **The first offer.** Controllers offer a shard at their next heartbeat after its election, so up to 50 ms apart, and a subscriber took the first. It now waits 150 ms unless every linked controller offers the shard.
   The three controllers above each sent 21 to 45%. The effect was not measured by itself; `TestFirstSnapshotsComeFromThePreferredControllerAlthoughAnotherOffersThemFirst` shows the choice.

Loading from peers that are ready was not built. All of them finish at about the same time, so it would need a tree that forwards chunks while it loads them.

## Under a backlog of writes

The whole target state, one server of each role on 5 shared cores, and 15,000 changes/s from the controller's readiness on, half of them in one tenant. One run: the controller was ready after 23 s, and the gateway and the frontend after 54 and 56.
Each loaded its snapshots once. The cores were the limit: the three used 250 CPU seconds. That run had the first two changes below, which were not measured apart.

1. **Changes during a snapshot.** A shard's queue held 32 MiB and its source 16 more, or about 20 s of one tenant's 15,000 boots a second, after which the snapshot started again. The queues may now hold 256 MiB and the size of the snapshots together: beyond that, a new snapshot is the
   cheaper way. A subscriber also reads nothing while it installs them, so for 2 minutes its source retains what it lacks, up to 512 MiB. Applying changes to a shard that is not installed was rejected: they need the registry.
2. **Encoders.** In a start without writes before that, the gateway replaced its link six times, and was ready after 60 s against the frontend's 48. The likely cause was 31 encoders on the controller's 5 cores, which delayed the heartbeats. They now leave two cores free,
   and take turns by chunk. A snapshot is shared until 5 s after its last chunk instead of its first.
3. **Hosts' dials.** 4,000 hosts dialed the starting frontend 6,700 times a second. For 500,000 that is 800,000 connections a second, on the network that carries the snapshots. After 12 failures a host now waits up to 30 ms per frontend, at most 3 s, which is a third of the dials
   with 100 frontends and no change below 34. That is computed, not measured. A frontend that accepts nothing until it is ready would instead hold a rolling restart's hosts for a handshake timeout.

With 15 controllers, 6 frontends, 6 gateways and a small state on those 5 cores, every host was connected 15 s after the start of all servers. That run was invalid, because the load was late.

## What remains

- No start of 150 real servers has run. The links of 150 stubs to 15 controllers were ready in 0.8 s ([the feed](feed.md#at-the-size-of-a-region)).
- `cold-start.yaml` is judged with the verdict's recovery times of 4 to 6 s. `region-cold-start.yaml` has the promise of 60 s.
