# A saturated machine loses packets while its controllers restart

**Found** by a model running [the benchmark](../../decisions/shared-rounds.md). **Open.**

`restart-controllers.yaml --seed 544155951` on four cores lost no packet with 7,000 hosts, and 32,989 with 12,000 hosts and five controllers. Both runs were invalid.

**Cause.** The gateways share the cores with everything else, and had a tenth of one each. They counted 44,057 drops as `overload` and 4,548 as `socket_overflow`, which
include the hosts' second copies. No host counted a drop. The lost packets were not matched to those one by one.

**Tried.** The first guess was the [expiry](paused-gateway-delivers-old-packets.md) of datagrams that have waited for 1 s. A build without it had 390,689 and 121,978 violations, against 32,988
and 15,793 with it. The queues are finite, so a gateway that lacks the CPU time for long enough must drop. A higher scheduling priority for gateways was not tried.

**Test.** `test/knownissues/saturated-machine-loses-packets`, expected to fail.
