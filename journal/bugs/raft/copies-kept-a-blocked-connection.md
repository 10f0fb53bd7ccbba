# UDP copies kept a connection that could deliver nothing

**Found** by an independent tester. The controllers' established TCP connections dropped all packets, as after a firewall's failover. One write of 1,000 ports then stopped all writes for 10 s. With UDP dropped too, it was 2 s.

**Cause.** A batch of over 35 kB is not copied, and the recipient takes batches in order. Each answer to a copy extended the connection's deadline all the same, for up to 8 s.

**Fix.** An answer extends it only if the recipient has advanced, or lacks no batch.

**Test.** `TestAnswersKeepAConnectionOnlyWhileCopiesDeliverItsBatches`.

**Cost.** A lossy connection that is silent for 2 s behind a large batch is replaced, as it would be without copies.
