# A saturated machine loses packets while its controllers restart

**Found** by a model running [the benchmark](../../decisions/shared-rounds.md).

`restart-controllers.yaml --seed 544155951` on four cores lost no packet with 7,000 hosts, and 32,989 with 12,000 hosts and five controllers. Both runs were invalid.

**Cause.** The gateways share the cores with everything else, and had a tenth of one each. They counted 44,057 drops as `overload` and 4,548 as `socket_overflow`, which
include the hosts' second copies. No host counted a drop. The lost packets were not matched to those one by one.

**Tried.** The first guess was the [expiry](paused-gateway-delivers-old-packets.md) of datagrams that have waited for 1 s. A build without it had 390,689 and 121,978 violations, against 32,988
and 15,793 with it. The queues are finite, so a gateway that lacks the CPU time for long enough must drop.

**Fix.** A gateway runs with the nice value -10. `saturated-machine.yaml --scale 0.06` on four cores had 409,330 and 220,026 violations without that, and none in one run with it, nor in one at `--scale 0.04`.
The gateways then used 0.46 cores instead of 0.28 and 0.32. All runs were invalid and missed the latency promises, because the machine is still too small.
A flooded gateway can now take nine tenths of a core that it shares. One that may not raise its priority still drops.

**Test.** `TestSetDefaultNiceChangesEveryThreadOnce`, and that workload.
