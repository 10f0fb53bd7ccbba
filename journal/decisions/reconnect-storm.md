# The reconnect storm, and what a loaded frontend does first

## Problem

The first run with 200,000 hosts on real machines (30 frontends of 4 cores, commit `df94bf5`) loaded up to 150,000 ports a second. Hosts opened
900,000 sessions, the storm lasted 20 s beyond the load, and two frontends ran out of files. One frontend refused 9,560 of its 31,197 sessions.

The loop was:

1. The feed's goroutine shared one lock with a goroutine per connection, and the processors with up to 1,024 handshakes. It fell behind.
2. Hosts left the stale frontend. Each attempt cost another frontend a TLS handshake, so that one fell behind too.
3. A frontend that was behind a host refused it after 1 s, which cost a further handshake.
4. The few current frontends collected the hosts, and redirected them to the emptiest peers, which were the slowest.

## Changes

| Change | Why |
|---|---|
| Handshakes compute on half the processors, and release their slot while they wait for the peer | A limit on open handshakes would let slow hosts block the rest. A fixed rate would not suit every machine. |
| Connections are closed before TLS while the frontend loads or is full, or if the host has given up | A refusal used to cost a whole handshake. |
| One connection at a time waits for the replica's lock | The feed waited behind all of them for each batch. |
| With more than 16 KiB unread on the feed's socket, work for hosts pauses for up to 100 ms of each 150 ms | Updates are built from current state, so a pause makes them fewer. Staleness was rejected as the signal: it also rises when one shard has no leader. |
| A host waits up to 10 s for a replica that advances | Step 3 |
| Redirects go to peers that have not lagged for 3 s, fill half their room per second, and at most 500 a second each | Step 4 |
| A frontend 10% above the mean sheds to any peer below it | Before, one frontend with 19,000 of 200,000 hosts kept them, because no peer was 10% under the mean. |

## Results

One quiet 32-core machine, one run each, seed 5. Only the frontend's binary differs: `df94bf5` against `c9dbea0`. Both use the newer agent, whose
longer backoff alone did not end the storm. The changes, and those of [session-transport.md](session-transport.md), were measured together, not one by one.

| Case, 10,000 hosts | Before | After |
|---|---|---|
| Three frontends on one core: first connection | Incomplete after 93 s | Complete |
| The same, all three restarted | Not reached | Every host current in 19.0 s; 10,000 sessions, no refusal |
| Two frontends, 50,000 changes/s | Half of the versions never reported; 13,484 sessions; 98,972 violations | p99 boot 82 ms, version 1,180 ms; 10,000 sessions; no violation |
| Two frontends on 4 cores load 2,000,000 ports | 399 hosts connected after 92 s | Complete |
| `flood.yaml` at 15,000 changes/s, p99 boot / version / offload | 87 / 240 / 72 ms | 75 / 233 / 225 ms |

The harness marks the 50,000/s run invalid: on 100,000 ports that rate deletes nearly every probed flow before it is offloaded.

## Two of those changes were wrong

Both showed at scale 1 on real machines, at 50,000 changes/s (one run each).

**One connection at a time starved the hosts.** Each report on TLS waited for its own turn between the feed and the senders, and flow reports
waited in that queue: 924 of 1,200 probed flows were not direct within 1 s. The 225 ms above was probably the first sign. Connections now queue their calls, and one
acquisition of the lock runs them all. With that and fewer TLS messages, every probe went direct, with a p99 of 196 ms.

**The socket did not show the backlog.** In that next run boot p50 rose from 74 to 312 ms and version p99 from 1.8 to 4.7 s. Frontends used 1.2 of 4 cores
and kept sending 5.6 versions per host and second, so they hardly ever paused. The backlog must have been before their sockets; a small TCP window or the
network tunnel is the guess. The subscriber now reads up to 8 MiB ahead and that queue is the signal. The version interval also doubles at 20,000 changes/s and
triples at 40,000, wherever the backlog is.

## One slow machine

At 5,000 changes/s one of 40 frontends had 50% CPU steal and 24,121 of the 24,134 datagram timeouts. It was never stale enough for its hosts to leave, and with 2% of
them it set every p99. A frontend that stays late for 3 s now redirects its hosts, unless a quarter of the frontends say the same (`core/overload.go`).

## Memory

On the real machines a frontend with 6,700 sessions had 1.2 to 1.8 GB resident, with a live heap of about 675 MB. Three changes: the collector runs
at 30% growth instead of 100%, the log kept for peers is 4 MiB per shard instead of 16, and 20,000 closed sessions are kept instead of 50,000. In the
`flood.yaml` run the larger frontend went from 346 to 224 MB.

A frontend on 4 cores that restarted with 2,000,000 ports, 60,000 tenants and 10,000 hosts was ready in 1.56 s with 389 MB resident
(`workloads/frontend-start.yaml` in `c9dbea0`). In that run the 5,000 hosts of the killed frontend took 7.4 s to be current on the one survivor:
each had 200 ports, 20 times the reference fleet's number.
