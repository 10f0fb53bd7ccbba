# Of two hosts with one hash value, one never got a detour

**Found by** a model testing the packet path. The second host lost every packet through the gateway for as long as the fault lasted.

**Cause.** Detours, and the checks of subpaths, were in direct-mapped caches.

**Fix.** One sharded map has both for each host. Entries without packets for a day are deleted as the map grows.

**Test.** `TestEveryUnreachableHostGetsADetour`.

**Cost.** About 200 bytes per host, and a mutex and a map lookup per packet in place of an atomic load.

**One unexplained run.** The case passed in 13 of 14 runs after the fix. In the other, both detours worked at first, and both hosts later lost about 800 packets each. A benchmark was starving its four cores; the logs were not kept.
