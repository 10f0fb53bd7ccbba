# UDP flows failed after a restart or a move

**Found by** independent testers.

| Symptom | Cause | Fix |
|---|---|---|
| A full NAT block dropped DNS queries for 2 minutes. | A record did not say that its query was answered. | The entry counts its unanswered queries, and its extension saves that. |
| A lookup lost its second answer, also without a restart. | One answer freed the port of two queries. | The same count. A query that stays unanswered frees its port after 5 s. |
| A client's new flow got no port alias, and was dropped. | For 2 minutes its datagrams look for a lost entry, and so were no openings. | Any datagram without an entry may choose an alias. |
| Such a flow reached a backend that had failed. | Its final attempt had to be accepted. | A backend that would take no new flow sends it back as an opening. |

**Tests.** `TestFullBlockReusesOnlyThePortsWhoseQueriesAreAllAnswered`, `TestNewFlowOfARestartedClientGetsAnAlias`, `TestUnhealthyBackendSendsAFlowThatNobodyKnowsBackAsAnOpening`.

**Cost.** Two more hops for that datagram.
