# Revoked UDP flows resumed whenever their host missed the opener's packets

**Found by** a model reviewing the code, as a suspicion: restarts, handoffs and pauses each had their own guard. It repeated on real processes without any fault. With a rate limit
of 10 packets/s on the opener's port, 10 of 40 revoked flows resumed. The state machines also showed it after an overflow of the guest's queue, an eviction,
and a move that precedes or follows its VM.

**Cause.** The peer may take over a flow after 1 s of the opener's silence. The host measured the time since the last packet that it had tracked.

**Fix.** Silence counts only within a period for which the host has evidence that it saw every packet of the guest.

| The period | Evidence |
|---|---|
| Ends now, or else at the last read that emptied the guest's queue | The packet socket is empty, and no batch is in progress. The cause of a delay does not matter. |
| Starts after the last lost frame | The socket's and the device's drop counters |
| Starts with the guest's first frame after the attachment became active | Before that, the guest may be running elsewhere. The agent asks an idle one with ARP. |

A packet that the host drops itself, and the last one of an evicted entry, count as sent. A change of opener is saved or handed off only once the guest has sent with it.
The pause detector is gone. A handoff from an earlier release still needs its check.

A guest that only answers, and whose requests or replies the underlay loses for a second, is really silent. Its peer may then open the flow, as documented.

**The first version** waited for the guest's first IP packet. A model testing it showed that a guest that only answers then never counted as silent after a restart or move
(`TestIdleOpenerIsReplacedAfterARestartOrMove`).

**Open.** If the new opener's first request comes within 1 s of a restart or move, the idle opener's reply counts as its own packet. Replies are then dropped until it has paused for 1 s
(`TestKnownIssueIdleOpenerIsNotReplacedRightAfterARestart`). a2b6ac0 delivers them, and for the same reason resumes revoked flows: the host has not seen that second, and both cases have the same packets.
The drop was preferred. Two fixes were built and discarded, because each resumed a revoked flow:

| Attempt | Result |
|---|---|
| Count the silence from the entry's saved time | An opener that sent while the agent was down is replaced (`TestTimeThatAHostDidNotObserveIsNoSilenceOfARevokedOpener`). |
| Hold the peer's packets of an idle entry until the host has observed 1 s | The hold itself silences an opener that only answers a stream (`TestRevokedOpenerThatOnlyAnswersStaysRevokedAfterARestart`). It also delays permitted packets. |

The device's frame counter could vouch for the agent's downtime, but only for a guest that sent no frame at all, after a graceful stop that saves it, and not for a move.

**Tests.** `TestOnlyObservedSilenceReplacesARevokedOpener`, `TestObservationExcludesUnreadAndDroppedFrames`.

**Cost.** One clock reading per batch from a guest, and one system call per packet that would change an opener; neither was measured. No opener changes while the guest's queue stays
full, or until 1 s after its first frame following a start, move or attachment. Its replies to the new opener are dropped meanwhile.
