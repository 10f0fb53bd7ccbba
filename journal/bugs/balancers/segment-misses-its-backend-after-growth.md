# A segment missed its backend after a fourfold growth

**Found by** computation, and confirmed by an independent tester. A public load balancer that grew from 16 to 64 backends reset about 1% of its open TCP connections.

**Cause.** The header counts attempts in four bits, so a segment was final after 15 backends.

**Fix.** The count stays at 15, and each further attempt follows from the backend that has refused the last: it goes to the next lower score. Missing and silent backends still come last.
Hosts of release 5 need no change, because they only repeat the count. A wider count would have needed a new header format.

**Tests.** `TestSegmentFindsItsBackendAfterAFourfoldGrowth`, `TestSegmentTriesEveryBackendWhateverTheirHealth`, `TestSegmentVisitsEveryBackendWithinTheLimitOfItsLoadBalancer`.

**Cost.** A segment of no connection visits up to 256 hosts instead of 15 before its reset. Anyone outside can send those, so a gateway makes at most 8,192 further attempts per load balancer in 0.2 s, and drops the excess, which resets nothing.
Under such a flood, the connections beyond the 15th backend lose segments. Load balancers with up to 14 backends are unchanged.
