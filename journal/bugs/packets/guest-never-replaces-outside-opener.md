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

**Why no rule exists.** A host sees addresses, ports and times, and an uplink sees no more. These two histories have the same:

| | The outside opens, and the rules come to deny it | The guest sends, after a pause of any length below 2 minutes | The outside sends |
|---|---|---|---|
| Must stay revoked | A client starts a QUIC session | The server repeats unacknowledged data, with exponential backoff | An acknowledgement, and then new requests |
| Should pass | A WireGuard peer connects | The guest starts its own handshake | The answer |

Any rule that passes the second passes the first. That includes one that lets the entry expire although the guest keeps sending: a server that streams to a revoked client would regain it after 2 minutes.
Between two ports the rule of 1 s has the same ambiguity in principle, but there the opener's own host proves that the opener has stopped, whereas a lost packet from the outside leaves no trace.
Only the guest or the tenant can say that a flow is new, by another source port or by a pause of 2 minutes. A call that deletes entries would be a third way, and a new feature.

**Test.** `TestGuestDoesNotResumeARevokedOutsideFlow`, whose cases for the last two rows failed before the deletion.
