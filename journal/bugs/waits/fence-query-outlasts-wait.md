# A fenced host asked about its fence less often than waits assumed

**Found** by a model reviewing the fence query. A host without a frontend and without direct rules asked every 5 s, while waits count a fenced host for 3 s. If one
of its gateways had no feed, packets between its deleted ports passed for up to 2 s after `in_force`.

**Cause.** The two times were independent constants of two packages.

**Fix.** Both derive from `geneve.FenceNoticeDelay`. The host asks every 2 s, which leaves 1 s for the feed and the round trip. Counting the host for 6 s instead
was rejected, because `host fence` returns only after that time.

**Test.** `TestFencedHostRefusesAnOutdatedGatewayBeforeWaitsStopCountingIt` puts the fence at every phase of the queries. It fails with 5 s.

**Cost.** Without a current frontend, a host that receives packets through gateways sends a round of queries every 2 s instead of 5 s.

## Both active gateways without a feed

A model testing the packet path cut the feeds of the host's two gateways. The host asked only those, so 16 of 16 flows between deleted ports still passed 30 s after
`in_force`, although it reached a current third one.

**Fix.** Each round also asks one inactive gateway, in turn (`TestFencedHostWithOutdatedActiveGatewaysAsksTheOthersInTurn`). On processes, the last packet then passed
2.6 s before `in_force`. Asking the whole pool was rejected, because the cost would grow with the product of hosts and gateways.

**Cost.** A round has three datagrams instead of two.

**Limit.** Each further outdated gateway can add a round. A host that reaches only outdated ones, as in the partition of a zone, is like one that
[reaches no server](in-force-ignores-fenced-host.md): the controllers cannot tell that zone from a dead one.

**An undone fence.** A model testing this fix restored a backup with `--accept-lost-revocations`. An inactive gateway without a feed still had the fence, and reported it to a host
without a frontend, which then lost 8 of 16 flows. Before, only an active gateway could do that. The fix was kept, because this case loses packets, while the other was a wrong answer.
A cure needs the epoch in the answer, and a negative answer from the current gateways. `TestKnownIssueOutdatedGatewayReportsAFenceThatARestoreHasUndone` is expected to fail.

## Still open: an idle host

A received packet starts the query, so after a pause the packets of one round trip are delivered before the answer.
`TestKnownIssueIdleFencedHostAcceptsAFirstPacketFromAnOutdatedGateway` is expected to fail. Two fixes were considered and not built:

- A query timer on every host without a frontend would send the gateways 300,000 datagrams a second in an outage of the reference fleet's frontends, when they
  also carry all new flows.
- Holding the packet for the answer needs a negative answer, which no gateway sends, and would make forwarding without a frontend depend on it.
