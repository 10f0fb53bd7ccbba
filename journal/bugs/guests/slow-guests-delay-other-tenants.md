# Slow guests delayed other tenants' packets and boots

**Found by** a model testing the packet path, with namespaces that have tens of thousands of nftables rules. Beside six of them, another tenant's 1 MiB responses took 2 s instead of 10 ms. Attaching one for which packets were held stopped all updates for seconds.

**Cause.** A namespace's stack runs inside the agent's send call, for 0.5 s per batch. Such a batch held a core of the scheduler and a processor of the Go runtime, and each drain started more. Held packets were delivered under the mutex of all ports.

**Fix.** A queue whose batch took over 25 ms uses a second scheduler for ten times that long, and gets no helper and no drain. A send of over 16 frames releases its processor. Held and waiting packets are delivered outside the mutex. The responses took 6 ms, and the boot 0.2 s.

**Tests.** `TestSlowQueueHoldsNoCoreOfOthers`, `TestHeldPacketsOfASlowGuestDelayNoUpdate`.

**Cost.** Slow guests can occupy all cores but one beside the other tenants' threads, so the kernel divides the time. Batches of up to 25 ms still delay other backlogs by that much.
