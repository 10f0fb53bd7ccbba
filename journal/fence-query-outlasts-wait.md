# A fenced host asked about its fence less often than waits assumed

**Found** by a model reviewing the fence query. A host without a frontend and without direct rules asked every 5 s, while waits count a fenced host for 3 s. If one
of its gateways had no feed, packets between its deleted ports passed for up to 2 s after `in_force`.

**Cause.** The two times were independent constants of two packages.

**Fix.** Both derive from `geneve.FenceNoticeDelay`. The host asks every 2 s, which leaves 1 s for the feed and the round trip. Counting the host for 6 s instead
was rejected, because `host fence` returns only after that time.

**Test.** `TestFencedHostRefusesAnOutdatedGatewayBeforeWaitsStopCountingIt` puts the fence at every phase of the queries. It fails with 5 s.

**Cost.** Without a current frontend, a host that receives packets through gateways sends two datagrams in 2 s instead of 5 s.

## Still open: an idle host

A received packet starts the query, so after a pause the packets of one round trip are delivered before the answer.
`TestKnownIssueIdleFencedHostAcceptsAFirstPacketFromAnOutdatedGateway` is expected to fail. Two fixes were considered and not built:

- A query timer on every host without a frontend would send the gateways 200,000 datagrams a second in an outage of the reference fleet's frontends, when they
  also carry all new flows.
- Holding the packet for the answer needs a negative answer, which no gateway sends, and would make forwarding without a frontend depend on it.
