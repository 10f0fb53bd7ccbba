# Connections whose entries are lost

A model's [independent check](../measurements/third-independent-check.md) saw TCP streams from a server to a silent client stall for good after agents had lost their disks. The server's host
no longer knew that its segments were replies, so the gateway denied them, and only a packet of the client could have corrected that.

The client's host still knows. A gateway now forwards such a segment as conditional if the rules let the destination open that connection. The destination delivers it only
if its port has opened it with a handshake, to the same source port. Its acknowledgement then restores the other entry.

The first version used the flag `if destination opened`. A forwarding port could then reply for another port, and agents of a2b6ac0 would not have checked the peer's port.
The flag `unless guess` alone has neither fault, since those agents deliver no such packet.

The second version also forwarded segments that a deny rule matches. Hosts do not know the rules, so `drop list` no longer named that rule, and
`TestDefaultRuleFollowsSubnetsAndDiagnosticsNameTheCause` failed. The third left those segments, and all of UDP, waiting for the opener.

The fourth covers them. Forwarding every such packet would have let a denied UDP flood fill its destination's queue, so:

- The source host marks the candidates: TCP without a handshake, and unanswered flows of other protocols for one idle timeout after a start, a move or an eviction.
  It marks 5,000 packets per second of a port, and reserves half of the burst for each connection's first packet in 200 ms, so that a busy flow starves no other.
- A destination without the connection sends the packet back unmarked. The gateway then drops it and counts its rule.
- A host that lacks the destination port holds at most 256 of them. At first they displaced permitted packets there, which a model testing the fix found.
- A silent UDP opener sends no acknowledgement, so its host sends the other entry, as a handoff's record.

The verdict is that of any reply: the destination's entry names its own port as the opener and the source port as the peer, and the rules allow that opening.
The source port must also own its address. A model testing the fourth version without that check showed that a forwarding port, which had answered for another port,
passed its own egress rules (`TestThirdPortCannotResumeAConnectionAgainstItsEgressRules`).

The tests are `TestSilentOpenerReceivesDataAfterItsPeerLostTheEntry`, `TestNewOwnerOfAnAddressCannotResumeItsConnections` and those of test/firewall/recovery_test.go.
The cost is two more hops for a marked packet that is denied. A destination of a2b6ac0 may count it as `misdirected`.

## A flow that was never answered

Its opener's host has not learned the peer's port. It now remembers the tenant version of the last request, and accepts a reply that was decided at that version, because the address
cannot have changed its owner (`TestFirstUDPReplyPassesAfterItsEntryIsLost`). That costs 8 bytes per entry, in memory only.

**Open.** After any change of the tenant, such as the move from a dead host, the first reply still needs another request (`TestKnownIssueFirstUDPReplyIsDroppedAfterALostEntryAndAChange`).
The change may have given the address to a port that must inherit nothing (`TestNewOwnerOfAnAddressCannotAnswerItsUnansweredFlows`), and neither hosts nor gateways know since when a port has an address.
A fix needs that version in every stored port, or a message to the opener's host for every new flow. Neither was built.

## If both entries are lost

Gateways keep no flows, and guests are not trusted, so nothing then records who opened the connection. Two histories give the same state and packets, and need opposite verdicts:

| Rules allow an opening by | Packet | Must pass if | Must be dropped if | Fathom | Test that is expected to fail |
|---|---|---|---|---|---|
| Only A | B to A, while A is silent | A had opened | Nobody had | Drops | `TestKnownIssueSilentOpenerReceivesNoDataAfterBothEntriesAreLost` |
| Only B | A to B, after one from B | B had opened | A had, under earlier rules | Delivers | `TestKnownIssueRevokedConnectionContinuesAfterBothEntriesAreLost` |

Delivering in the first row would let any guest pass the firewall by omitting the SYN. Dropping in the second would end every permitted connection whose two ends share a host
that loses its disk, and would prevent nothing: B may open that connection at any time. A third copy of each entry would only move the limit to three losses.

A second model checked both rows. The second rests on the promise to pick up a permitted connection without its handshake.
