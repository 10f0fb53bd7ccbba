# Writes were refused after a short stall

**Found by** a model reviewing changed tests. [The single write limit](../../decisions/write-limit.md) had replaced "a stall under steady load refuses nothing" with a bound of 1,500 refusals.
With the assertion restored, a stall of 500 ms at a quarter of the capacity refused 876 writes after its end.

**Cause.** The stalled writes had a high latency, and the stall had lowered the measured throughput. Together those looked like an overload.

**Fix.** No limit starts while the backlog shrinks fast enough to be gone within the stage's target. A limit that is in force is not affected.

**Tests.** `TestStallUnderSteadyLoadRefusesNothing`. Three more tests restore the assertions that light tenants are not refused at the onset of an overload, under replica lag, and beside
stalled replicas. A steady overload's latency is bounded by 275 ms instead of 750. The former 30 ms and the floor of 2,500 writes a second were not restored: the documented values are 250 ms and 500.

**Cost.** A limit can start one interval of 50 ms later.
