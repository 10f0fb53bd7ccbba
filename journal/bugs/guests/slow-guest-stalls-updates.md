# A slow guest stalled the updates of its host

**Found by** a model testing the packet path. A namespace with 20,000 nftables rules received 10,000 packets/s. Every wait of another tenant on that host timed out.

**Cause.** A namespace's network stack runs inside the agent's send call. Before each tick and update the agent served a batch of every port, and waited for those in progress, whatever its deadline said.

**Fix.** The drain runs on another goroutine, and its caller leaves at the deadline. A queue whose last drain still runs is skipped.

**Test.** `TestDrainEndsAtItsDeadlineDuringASlowBatch`.

**Cost.** One goroutine per port and drain. Packets that are still queued when the version rises go through a gateway again.
