# A guest never takes over a UDP flow that the outside has opened

**Found by** an independent tester. After the ingress rule was deleted and both ends had paused, the guest's own requests got no answer for as long as it kept sending. WireGuard, IKE and NTP use such fixed ports.

**Cause.** An opener yields on its own host, and the outside has none.

**Tried, and undone.** The guest's packet after 1 s of silence of both ends counted as a new opening, if the rules denied the outside at that version. The silence of the outside alone, as between ports, was rejected
from the start: a failed uplink would resume a revoked flow to which the guest keeps sending. Independent testers then resumed a revoked flow in four ways:

| What passed for a new opening | Guard |
|---|---|
| A pause before the deny rule, renewed by each later packet | Only the packet that ended the pause counted. |
| The backoff of retransmissions, as in QUIC or DTLS | A denied packet ruled the takeover out. |
| A stall of the agent, over 1.5 s after the outside's last packet | None. The timer that detected stalls would have to run all the time. |
| That backoff, if the uplink dropped the denied packets, or the agent was down | None. The host never sees those packets, and a retransmission looks like a new request. |

A revoked flow that continues is worse than a request without an answer, so the mechanism is deleted. The bug stays as in release 5 (`TestKnownIssueGuestDoesNotReplaceAnOutsideOpener`).

**Test.** `TestGuestDoesNotResumeARevokedOutsideFlow`, whose cases for the last two rows failed before the deletion.
