# Sharing a controller between tenants

The first design had a limit on writes per second, a deficit round robin queue for each shard, and a client that retried every refusal
for 10 s. The flood and overload workloads, and a trial of the commands, found five faults in it.

| Problem | Change |
|---|---|
| The rate limit counted writes, and a write may have 1,000 operations. The result of each is retained for 60 s. | Operations are limited too. |
| The queue was fair, but the log is first in, first out, and held three large writes of one tenant. | A tenant with 1,000 operations in the log is passed over, and a large write gets its own entry. |
| Controllers accept more than frontends can apply. At 15,000 changes/s on a loaded machine nothing was refused, and small tenants' versions took 6.9 s at the median. | The operation limit falls as replicas lag. |
| All 107,400 failures of one overload run were client timeouts. | A write expires after 700 ms in the queue, and the client returns a refusal after 1 s of retries. |
| Each controller had its own token bucket, so five writes at once passed a quota of one a second. | A controller also counts the writes that others admitted, as it applies them. |

`BenchmarkController/Load/Flood` has 64 writers of 1,000 operations in one tenant, beside 5,000 writes/s of other tenants. On a quiet machine
the others' p99 fell from 116 ms to 11 ms (two runs: 11.0 and 10.7). That is the first two changes and the slower retries together, and the flood
also got its own connection in between.

## Following the replicas' lag

A fixed quota that frontends can always carry would waste capacity, and would not stop many tenants at once. Additive increase
with multiplicative decrease needs state and tuning for the delay in the loop. Neither was built. Instead the limit is a function of the lag alone:
40,000 operations/s, halved for each 80 ms above 100 ms. The lag settles where the heaviest tenants are cut to what the pool can apply, and
lighter ones are not refused.

The lag is that of a majority, at each member's last report, so a paused or starting member refuses no writes. A controller always admits
500 operations/s, because replicas may lag for another reason.

## Queues that no limit could see

At 200,000 offered writes/s latency rose to 4 s with no refusal: the backlog was in front of the controller's queues.
The stream's receive buffer is now 512 KiB, and the client refuses new writes once it has been unable to send for 250 ms. Against one controller
limited to one core, 100,000 writes/s then gave 253,423 failures of 600,000 instead of none. The generator was seconds late on that loaded machine,
so those runs do not show how quick the refusals are.

5,000 unary writes/s against the same controller collapsed: about 24,000 of 30,000 timed out after 40 s. Go's HTTP transport dials once for each call
that finds no free stream, and the handshakes then took all of the controller's time. The client now dials each controller one connection at a time,
and a repeat had no failure.

On real machines at 50,000 writes/s, clients saw a p99 of 481 ms, while the controllers timed only 0.1% of writes above 128 ms. So writes waited
before they were read. A tenant's first write on a controller looked up its quota under the shard's lock, in the goroutine that reads the stream, and a busy
shard holds that lock most of the time. The state machine now maintains those summaries, and admission takes no lock of a tenant shard.
