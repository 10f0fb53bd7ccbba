# A test of the device's queue depended on other processes

**Found** by the developers. `TestBurstDoesNotOverflowTheDevice` lost 1,000 of 16,000 datagrams in two of four runs, while other tests created and deleted network namespaces.

**Cause.** Those hold the kernel's RTNL lock. After 50 ms a writer sends without its measurement, which keeps a packet worker from stalling for seconds, and a burst then overflows the queue.
That is a bug of the product, which the manual had stated as behavior. The test met it by chance.

**Change.** The fixture's requests no longer time out, so the test still requires that nothing is lost, whatever else runs. It passed 12 of 12 runs under the same load.
`TestKnownIssueBurstOverflowsTheDeviceWhileNetlinkIsBlocked` now shows the bug every time.

**Not fixed.** `/proc/net/dev` gives the transmitted packets without the lock, but not the queued ones. An estimate from the granted credit also counts packets that leave through other devices,
and would bring back the stall that the timeout ended. Waiting on the last sample trades the loss for a stall of up to 1 s.
