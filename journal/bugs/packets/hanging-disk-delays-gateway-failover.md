# A host with a hanging disk kept sending to a dead gateway

**Found** by a model, in a run of `silent-zone.yaml` during which the machine's disk stalled for 10 s. Hosts of the paused frontends lost 441 packets outside the exemption, which ends 1.5 s after a gateway's failure.

**Cause.** A frontend presumes that a missing receipt is late, and tells the host a delay of up to 2.7 s. The host subtracts the time of its last completed save, and takes the rest for its link's round trip.
A save that had not completed did not count, so the timeouts of gateways grew to 4 s. Without its frontend, nothing else told the host of the failure.

**Fix.** The oldest receipt that still waits for the disk counts too.

**Test.** `TestHangingDiskIsNoRoundTrip`. Four alternating pairs of runs had 600 hosts, half of them with a `slow_disk` of 6 s, and paused a gateway and two of six frontends.
The last packet went to that gateway 2.7, 4.0, 4.0 and 3.8 s after the fault before, and 0.4, 0.3, 0.6 and 0.9 s with the fix.

**Cost.** A host whose disk and link are both slow learns the link's delay from its gateways' answers alone.
