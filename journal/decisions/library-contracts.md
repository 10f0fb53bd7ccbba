# Library contracts

Fault tests reach only the failures that they inject. We therefore read the code against what it relies on: etcd Raft 3.7.0, Pebble 2.1.7,
Connect, renameio, Go's crypto packages and the socket calls. Rows 1 to 7 each have a test that failed before the fix.

## Fixed

| | Contract | Effect of the mismatch | Fix |
|---|---|---|---|
| 1 | Several feed records share one Raft index. | A batch over 16 KiB was applied in parts, and the first part advanced the position. Between parts a gateway could acknowledge changes that it lacked, and a frontend could relay **a snapshot without acknowledged writes**. The feed's tests gave each record its own index. | A batch is applied under one hold of the lock. Readers now wait for a whole log entry; that delay was not measured. |
| 2 | A name is not an identity. | Request IDs are scoped by tenant name. A token of a re-created tenant could get **the deleted tenant's result**, so its write was acknowledged but not applied. | The write is refused. A scope per token was rejected: a retry with an operator token would apply twice. |
| 3 | `admission.Queue.Pop` passes over a tenant until `Finish`. | After a quorum loss, a tenant's queued writes beyond 1,000 operations were never answered, and their stream capacity leaked. | All queued writes are listed and refused. |
| 4 | Raft counts new progress as recently active. | Each rejoin request reset the follower's progress. A leader whose only peer was silent never stepped down, and appended a marker per request. | One uncommitted marker per incarnation and term |
| 5 | Pebble calls `Fatalf` in background goroutines too. | A failed MANIFEST write ended the agent, and with it forwarding. | The agent's store uses `pebblefs.FailStopFS`, as the controller's does. |
| 6 | Pebble retries a failed flush without a limit. | On a full disk, opening the agent's store never returned. | The same; it now returns the error. |
| 7 | Pebble panics if it cannot create a WAL file. | `FailStopFS` passed every `ErrNotExist` through, so a removed directory ended the controller. | Only a removal may find no file. |
| 8 | Connect's read limit counts encoded bytes. | One stream message of 4 MiB decoded to a heap of 145 MiB, and a tenant may have 256 streams. | `apicodec.Limited` refuses an estimated 16 MiB. It scans only messages over 256 KiB, and the client keeps its batches below that. |
| 9 | `renameio.WriteFile` keeps an existing mode, and syncs no directory. | A key could stay world-readable. A power loss could remove a finished backup or `ca.key`. | `durable.WriteFile`. The mode is tested; the directory sync is not. |

## Fixed in a second pass

| Defect | Fix | Rejected |
|---|---|---|
| A deleted tenant's retained refusal reached a token of a new tenant with its name. | The request log keeps the tenant's ID with a refusal, as in row 2. | Recording the token's tenant, which misses an operator's refusals |
| `ListFlows` and `ListDropCounters` named unresponsive members to tenant tokens. | Only operators get names. Every caller gets `incomplete`. | Only hiding the names: a partial answer would look complete. |
| 1,024 idle connections blocked a listener's handshakes for 10 s. | At the limit, the oldest connection without a ClientHello is closed after 500 ms. | A limit per address, which blocks a simulator. Evicting any old handshake, which discards TLS work in a reconnect storm. |
| The listener waited for the limit while its accepted socket held a frontend's handshake slot. With one slot, no pending handshake could then end. Found by reading. | It waits before `Accept`. | |
| A tenant's 256 calls could hold about 4 GiB of decoded requests. | Request bytes are charged as they are read. The computed bound is 256 MiB by the decoded size estimate, plus the encoded bytes and strings of 16 messages of 4 MiB. | Waiting for the budget: waiting calls fill the HTTP/2 window that the charged calls need. |
| An agent did not start on a full disk. | The store opens read-only. The test fills the disk at each write of `Open` in turn. | |
| A tenant's deletion paused a gateway; see below. | `model.Options.DeferPortRemoval` | Only omitting the `Delta`, which stays linear |
| The parent of a new credentials directory was not synced. | `durable.CreateDirectory` | |
| A type error in a workload file had no field name. | The field's path precedes the library's message. | |

The time for which one deletion holds a gateway's write lock, in a shard with 250,000 other ports. Each range is three means of 10 deletions, on a shared
machine with a load average near 57: `go test ./internal/model -run '^$' -bench DeleteTenant -benchtime 10x -count 3`.

| Ports | Before | Without a `Delta` (`nil` in the benchmark) | Deferred |
|---:|---:|---:|---:|
| 40,000 | 12.8 to 15.9 ms | 7.4 to 10.4 ms | 0.012 to 0.013 ms |
| 100,000 | 30.9 to 35.1 ms | 14.7 to 16.6 ms | 0.014 to 0.019 ms |

A gateway reaches ports only through their tenant, so removing the tenant hides them. Each later mutation of the shard removes four.

## No mismatch found

| Area | What was checked |
|---|---|
| Raft | Votes and acknowledgements follow their write; see the deviation below. Snapshot, truncation, entries and hard state are one batch. A configuration change is ignored or applied alike on all replicas. A read needs a committed entry of the term, also with one voter. |
| Pebble | Batches and iterators are closed, and values are copied first. Snapshots and the manifest sync their directory. |
| Outcomes | "Not saved" is returned only for a proposal that is in no log, or that a later committed term excludes. The client never downgrades "unknown" without a refusal that covers all attempts. |
| Nonces | A packet codec counts from a random 96-bit value. A session key has one codec per end, and a direction bit separates their counters. |
| TLS and tokens | Mutual TLS has no resumption, and verifies chain, role and protocol. Tokens and tags are compared in constant time. Each call open to a tenant token checks the tenant's ID. |
| Sockets | Partial `sendmmsg`, lengths reset after `recvmmsg`, the segment limits of GSO, the GRO control message, wake-ups of the poller |

## One deliberate deviation

With asynchronous storage writes, Raft requires that every response of an append follows its fsync. The storage response (`MsgStorageAppendResp`) does not: `appendToLog` in `raftnode/group.go`
steps it at once, so that a replica applies what a quorum of others has saved, and its slow disk delays no result. Only durable copies count toward a commit or an election.
A replica that crashes can thus have applied entries that its log lacks. Its state machine is in memory, and it neither votes nor serves until it has caught up.

## The simulation's oracle

| Change after a failure | Verdict |
|---|---|
| A reply that reaches its address's new owner may open a connection (`mayOpen`). | As strict. That delivery is judged itself, and each answer still needs a version that allows the opening direction. |
| A packet for a departed port is exempt at a host that lost the tombstone. | Too wide: it also excused the first hold, after which a current gateway must deliver. Now only a packet that comes back after a hold is exempt. 10,000 seeds pass. |

## Left

- A new tenant's token cannot use a request ID that is still retained from a deleted tenant of the same name.
- `GetStatus` accepts a stale token table, so a controller that has not caught up accepts a revoked operator token for that call.
- 1,024 connections that stall after a valid ClientHello still block a listener's handshakes for 10 s. gRPC reflection needs no token.
- Frontends and controllers still remove a deleted tenant's ports at once.
- An agent that starts on a full disk cannot erase its saved connections, so each such start restores them.
- Only an operator renews a host's certificate. `IssueCertificate` needs an operator token, and an agent connects only to frontends.
  Renewal by the agent needs a new session message and a relay from the frontend to a controller.
