# A former next hop's replies arrived after its route was deleted

**Found** by an independent tester, who saw it once. A port had opened a connection through a route. After the route's deletion, or its change to `drop`, the port's own packets were
dropped, but the next hop could keep sending it "replies" that no rule allowed. Any other forwarding port's replies ended at once.

**Cause.** A reply to its opener was judged by the firewall's verdict on the opening alone, without asking whether routing still takes the opener's packets.

**Fix.** For a forwarded source address, the reversed direction is denied if routing drops it. Gateways, direct rules and `trace` share that code. The three reference models had the
same omission, and are stricter now.

`TestRandomHistoriesConverge` then found a direct rule that depended on a third port: the current next hop, whose deletion ends the replies. Its peer never had a rule, so now it gets none either.

**Test.** `TestRepliesOfANextHopEndWithItsRoute`.

**Cost.** One more route lookup for a packet that a gateway judges as a reply, if its source address is forwarded.
