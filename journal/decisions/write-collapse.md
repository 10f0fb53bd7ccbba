# The collapse under overload was in the client

## Problem

At 100,000 changes/s, 3 of 15 runs lost two thirds of their writes while the controllers were mostly idle. `fathom-bench load` repeats that at will with a higher rate, or with
fewer cores for the generator. The writes failed with the client's own refusal, and the generator's profile was the runtime: `stackpoolalloc`, `lfstack.pop`, `memclrNoHeapPointers`, `selectgo`.

Every call of `Client.Write` is a goroutine. A stream refused a tenant's write at once only if that tenant had an older one queued, so the writes of 60,000 light tenants all waited 500 ms
to expire. That is 50,000 goroutines at 100,000/s, each with a new stack, and an expired write cost as much as a saved one. The sender and the receiver are ordinary goroutines behind those, and shared
their mutex. Once they ran 500 ms late, every write expired, the window of unanswered writes decayed to 256, and the connection failed for silence. The state sustained itself at any later rate.

## Options

Saved writes per second. Each cell is one run. A: 32 cores, three controllers, 2,000,000 ports, 7 s per rate. B: a controller on two cores that saves about 40,000, and the generator on two others, 5 s per rate.

| Client | A: 100,000 offered | 200,000 | then 50,000 | B: 100,000 | then 200,000 | then 10,000 |
|---|---:|---:|---:|---:|---:|---:|
| Release 4 | 29,000; 64,000; 71,000 | 3,000 | 14,000 | | | |
| After the first expiry, refuse under the mutex what would expire | 97,000; 27,000 | 77,000; 16,000 | 50,000; 0 | 3,500 | 67 | 51 |
| Refuse without a lock, from 250 ms of backlog | | | | 30,700 | 5,500 | all |
| The same before the request is copied and its timer is made (chosen) | all | 59,000 | all, with the backlog | 43,100 | 9,600 | all |

The second row's first run on A made me think that it was enough. Its second run, on a host that withheld a fifth of the CPU time, collapsed again: a refusal still parked its goroutine behind the mutex, and came 500 ms too late.

The chosen `backlog` counts unsent writes with atomic integers, in all and in 1,024 buckets of tenants. Above what the stream sends in 250 ms, and at least 4,096, it refuses the tenants that have more than an equal part.
A burst may exceed the limit for 250 ms, unless a refusal was less than 2 s ago.

## What remains

- In A's last run, with a third of the CPU time stolen, 400,000 offered saved 74,000, but the generator ran up to 30 s late, so the recovery was not shown. Each of its new workers took one context's mutex.
  They now draw from a pool, which was not measured on 32 cores.
- In B at 200,000, making the calls alone needs more than the generator's two cores, and it runs seconds late. A library cannot give its goroutines priority over its callers'. It recovers within 2 s.
- The window follows results with a time constant of 500 ms, so a path whose fixed delay exceeds that carries few writes. No measured case reached it once the backlog was bounded.

## Related changes, not measured alone

- A stream that replaces another, every 40 s, starts with that one's window.
- From 128 unanswered writes, short messages are 300 µs apart. The generator's CPU time at 40,000/s fell from 0.87 to 0.80 cores; the controller's stayed within the noise.
- A leader that names its successor keeps its writes. They were retried after 20 ms, and under overload the refusal of a retry left the outcome unknown.
