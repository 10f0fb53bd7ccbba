# Raft's batches are repeated as datagrams

## Problem

While three of five controllers lost 30% of their packets, [changes missed the promises](../measurements/lossy-controllers.md). Every quorum has a lossy member, and two attempts with shorter TCP timers had failed.

## Options

`small-fleet-lossy-controllers.yaml --scale 0.001 --change-rate 200` on five cores. Each figure is one run, with another seed.

| Design | Boot p50, ms | Boot p99, ms |
|---|---|---|
| Unchanged | 303 | infinite |
| Lossy controllers hand over; TCP timeouts from 10 ms | 105; 89 | 1,906; 887 |
| The same with Reno | 145; 529 | 1,308; infinite |
| The same with at most two unacknowledged segments, so that timeouts stay linear | 178; 104 | 1,618; 643 |
| Short timeouts only under loss, and no election for 1.5 s of a lossy connection's silence | 114; 214; 127 | 1,666; 1,314; 1,000 |
| Lossy controllers hand over; datagrams once a connection is known to be lossy | 18; 18; 18 | 692; 705; 319 |
| Datagrams from the first retransmission timeout (chosen) | 20; 20; 19; 20 | 173; 410; 307; 304 |

`ss` showed why no timer helps. After a lost acknowledgement the next sample of the round trip includes the timeout, which raises the next timeout: on loopback they grew to 376 ms, whatever their minimum.

The handover is needed too. Healthy controllers had judged themselves partly disconnected, whenever fewer lossy peers happened to answer them than another, and had given their shards to lossy ones.

## Design

The connection stays, and so does its contract that messages are neither repeated nor reordered, on which forwarding and rejoining depend. Both ends number its batches. While TCP times out or has lost 10% of its recent
segments, not counting those that were only late, the sender also repeats the batches that the recipient lacks, every 5 ms, sealed with a key from the connection's hello. The recipient posts each number once.

A healthy connection pays one `getsockopt` per poll, and keeps references to its last megabyte of batches. A release-4 peer, or a firewall that admits only TCP, answers no request and gets no copy.

## Limits

- Copies have no congestion control. They stop 40 ms after the last answer, and are at most 8 MB/s to a peer. Loss from a saturated link was not tested.
- A batch above 35 kB waits for TCP, and so do those behind it. That is about 25,000 changes/s.
- Clients, frontends and gateways still reach a lossy controller by TCP. A wait that is sent to one is slow: `in_force_ms` had a p99 of 1.6 to 2.5 s.

## Waits went to any controller

The harness waits by tenant ID, and the client found a leader only by the tenant's name. It now takes the shard from the ID. The in-force p99 of two runs fell to 416 and 1,079 ms, from 1,574 and 2,364. The second had a lossy leader
for a part of the time, and a write p99 of 624.
