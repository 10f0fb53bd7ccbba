# An attachment took over a guest's default route

**Found by** a model trying public bug reports. A container with a default route of metric 100 lost its existing connectivity when a port was attached.

**Cause.** The agent relied on `EEXIST`, which the kernel returns only for an equal metric.

**Fix.** The agent lists the default routes. Its router advertisements were a twin: they install a route of metric 1,024. For a namespace that the agent configures, they now have a router lifetime of zero.

**Test.** `TestAttachmentKeepsDefaultRoutesOfAnyMetric`.

**Cost.** None measured.
