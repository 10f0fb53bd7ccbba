# Dead neighbors cost a healthy host its first packets

**Found by** a model reviewing the code. In a test with a real socket, 49 of 50 datagrams to a neighbor that was being resolved were refused.

**Cause.** The guard against dead neighbors sends datagrams for all unresolved addresses from one socket, which the dead ones keep full. It also caches that state for 100 ms.

**Fix.** A neighbor's first 200 ms have a socket of their own.

**Test.** `TestDeadNeighborCostsNoDatagramOfOneThatIsBeingResolved`.

**Cost.** One socket per guard. About 150 busy neighbors that die together still fill it, for the kernel's 3 s of attempts.
