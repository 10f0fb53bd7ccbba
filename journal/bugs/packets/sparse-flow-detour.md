# A sparse flow never took its detour

**Found by** a model testing the packet path. At one packet in 4 s, every packet went to the dead path.

**Cause.** Each packet probed a detour, which expired after 3 s, before the next one.

**Fix.** The lifetime is gone: a detour holds until a probe through it is unanswered, its peer leaves the pool, or the host answers directly. Probes start after the first timeout and ask three peers at once, so the third packet takes the detour. Other flows to that host use it at once.

**Test.** `TestFlowOfAnyRateLeavesADeadLastHop`.

**Cost.** Up to three probes after one lost answer. A limit of 4,096 in 200 ms keeps the bound that the table's size gave.
