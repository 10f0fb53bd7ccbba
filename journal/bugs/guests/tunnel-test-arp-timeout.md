# A tunnel test once failed to resolve its peer

**Found by** a run of `TestTunnelSegmentationOffload` on two loaded cores. In 1 of 22 runs, ARP through the guests' VXLAN tunnel got no answer within the kernel's 3 s.

**Cause.** It is not established, because the failure did not recur. All runs below used two cores.

| Experiment | Result |
|---|---|
| The test, 6 copies at once, and 3 copies beside the whole package | 150 of 150 runs passed. |
| 400 new tunnels beside a running transfer | The slowest resolution and handshake took 46 ms, so no request was lost. |
| 144 new tunnels beside a running transfer, in 12 clusters with 16 busy loops | Up to 1.3 s with BBR, and 1.5 s in as many with Reno. |
| The test without pausing its finished transfers, with that load | 18 of 48 runs failed, all by the timeout of `iperf3`. The agents of those runs counted no drop but the multicast at boot. |

The most likely cause is therefore delay, not loss. A guest's packets share one queue, and an ARP reply waits behind the data of a transfer. The test
pauses its transfers, but did not always. A full neighbor table, which all namespaces share and which also suppresses replies, was a wrong guess for this
machine: it had 169 of 262,144 entries, and had never been full.

**Next step.** Both tunnel tests now log their ARP and neighbor discovery packets at each guest, with the agents' counters, when they fail. That tells a late reply from a lost one.
