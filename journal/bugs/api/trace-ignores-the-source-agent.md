# `trace` ignored what the source's agent answers or drops

**Found by** a model testing the packet path. An echo to the router was traced as `drop`, but answered. Multicast and 255.255.255.255 were traced as delivered to a default route's next hop, but dropped.

**Cause.** The trace evaluated only the gateway's decision.

**Fix.** It first checks for an echo to the port's router and for DHCP, which get the path `local`, and then for multicast and broadcast, which get the reason `unsupported`.

A model testing the fixes then found that a fenced host gave `unknown`, although gateways drop its packets. That is now `drop`, with `source_host_fenced` or `destination_host_fenced`.

**Test.** `TestTraceShowsWhatTheAgentOfTheSourceAnswersOrDrops`.

**Cost.** `path` has a third value.
