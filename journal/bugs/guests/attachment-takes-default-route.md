# An attachment took over a guest's default route

**Found by** a model trying public bug reports. A container with a default route of metric 100 lost its existing connectivity when a port was attached.

**Cause.** The agent relied on `EEXIST`, which the kernel returns only for an equal metric.

**Fix.** The agent lists the default routes. Its router advertisements were a twin: they install a route of metric 1,024. For a namespace that the agent configures, that route now gets the highest metric.

**Test.** `TestAttachmentKeepsDefaultRoutesOfAnyMetric`.

**The first fix** advertised a router lifetime of zero. A model testing it showed that a guest then had no IPv6 default route after its link had been down, and that a fallback route kept the agent from replacing its own IPv4 route (`TestDefaultRouteFollowsThePortBesideAFallbackRoute`).

**Cost.** The metric needs Linux 5.12 and a writable `/proc/sys`.
