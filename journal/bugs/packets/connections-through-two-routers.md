# Connections through two forwarding ports lost packets

**Found by** a model testing the packet path, in three cases. A connection enters through one forwarding port, and its replies leave through another.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| The next hop's "fragmentation needed" was dropped. | The gateway judged the opening as if it had come through the next hop. | That port's host repeats in an error the opener that the replies name. | `TestErrorOfANextHopIsJudgedByThePortOfTheOpening` |
| Replies stopped when the former router was deleted. | The opening was judged only from the deleted port. | For an address outside the subnets, it is then judged from the next hop. | `TestRepliesOutliveTheRouterOfTheirOpening` |
| The opener's packets did not restore the server's lost entry. | The first router sees no answer, so its segments were marked as guesses. | They are not, once it has forwarded the SYN and an acknowledgement. | `TestOpenerBehindAnotherRouterRestoresALostEntry` |

**Cost.** 8 bytes per entry, in memory only.

A router that sees one direction of a UDP flow cannot know its opener. The server's entry is then the only one, and its loss is [that of both](../../decisions/lost-connection-entries.md#if-both-entries-are-lost).
