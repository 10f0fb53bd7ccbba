# After a move, a guest became the opener of a flow that the outside had opened

**Found by** an independent tester. A peer on the outside opened a UDP flow to a public address, and the port moved. If the guest completed one round trip before the handoff,
no later deny rule ended the flow: after most moves through an unbind, and after one live migration in six.

**Cause.** A merge preferred the new host's entry once it was answered. Between two ports the peer's marks correct that, but the outside has no host. The same happened for ESP and other
protocols, for TCP after two quick moves, in the opposite direction, and after an eviction between a request and its answer. Echo is not affected, since its packets show the opener.

**Fix.**

- An entry has the time of its opening, which an [extension record](../../decisions/connection-identity.md#records) carries. Of two entries of one connection with the outside, the first
  gives the opener, in any order of handoffs and restarts. A record that has expired in transit still does, if the flow continued in time.
- While a handoff is awaited, a packet that passes only as a reply of an entry that the new host has made waits for it, in both directions. Beyond 1,024 such packets, the guest's
  further ones leave without the mark of a reply. At first they kept it, and a tester passed an egress rule at 20,000 packets/s (`TestPacketsBeyondTheHoldLimitAreNoRepliesWhileTheirEntryIsInTransit`).
- A former host looks for an unbound port every 250 ms instead of every second, which is within that wait. It also sends an empty handoff, so that new flows do not wait for nothing.
- A SYN through a NAT waits too. It could take the port number of a connection in transit, which the server then reset (`TestNewConnectionOfAMovedPortTakesNoNATPortThatIsInTransit`).
- A full table keeps 8 bytes of each evicted connection that the outside has opened, so the guest's answer restores the entry.

**Tests.** `TestHandoffRestoresTheOpenerOfAConnectionWithTheOutside`, `TestAnswerAfterAnEvictionOpensNoConnection`, and those in internal/agent/core/outside_opener_test.go.

**Rejected.**

- "The outside wins every conflict" needs no time, but then an egress rule does not end a flow that the guest has opened.
- "The entry with the earlier last packet wins" fails when a port moves twice, and when both hosts carry packets during a migration.
- Giving no reply rights to a flow whose entry may have been lost with a dead host. Nothing tells it from a new flow, so an unrelated ingress rule would end permitted flows of every restarted guest.
  That case remains a [limit](../../decisions/lost-connection-entries.md#if-both-entries-are-lost).

**A handoff that is over 500 ms late** needed [another fix](revoked-flow-before-late-handoff.md).

**Cost.** A handoff is twice as long. An answered connection with the outside takes a second slot of 88 bytes. After a move from a dead host, the first replies of a public address and the first SYNs through a NAT wait for up to 500 ms.
An unbound port with outside access or a load balancer causes 4 queries per second instead of 1, for up to 10 minutes. A full table can take 512 KiB more.
