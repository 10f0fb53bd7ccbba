# A revoked flow with the outside resumed after a second fault, or after its opener's silence

These are gaps of [the first fix](revoked-flow-before-late-handoff.md). In each, the port has moved, and its former host's entries are late.

| Found by | Trigger | Cause | Fix |
|---|---|---|---|
| That fix's author | The new agent restarts. | Only its memory knew that a handoff was missing, so restored entries looked confirmed. | The storage has the time of that move, in an extension without a base. Entries that were opened since are assumptions. The mark is saved too. |
| That fix's author | The port moves again. | The second host's handoff ended the third one's wait. | Each chunk has the age of the missing handoff's move in its opener port ID. The wait still ends 10 minutes after the first move. |
| An independent tester | The outside opener only listens for over 2 minutes. The guest then got 30 of 30 denied datagrams. | The uplink's record expired, while the guest's packets kept the entry alive. | The uplink that sends those replies reports the opener to all uplinks. A record with a reported opener does not expire. |

**Tests.** `TestSecondFaultBeforeALateHandoffDoesNotConfirmTheGuestAsOpener`, `TestSecondFaultBeforeALateHandoffDoesNotConfirmTheOutsideAsOpener`, `TestSecondFaultDoesNotExtendTheWaitForAHandoff` and
`TestEachUplinkRemembersAnOutsideOpenerThatOnlyListens`.

**Cost.** One slot of the storage for each moved port with outside access, until its handoff. Release 5 deletes that slot and ignores the age. A one-way stream to the outside costs its uplink one cache line per packet, and one report per peer in 16 s.

**Rejected.** Without any expiry of UDP records, the old DNS queries of a guest would mark new ones that reuse their ports. A deadline in each entry misses the flows that are silent between the two faults.
