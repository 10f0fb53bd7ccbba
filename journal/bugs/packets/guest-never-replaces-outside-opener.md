# A guest never took over a UDP flow that the outside had opened

**Found by** an independent tester. After the ingress rule was deleted and both ends had paused, the guest's own requests got no answer for as long as it kept sending. WireGuard, IKE and NTP use such fixed ports.

**Cause.** An opener yields on its own host, and the outside has none.

**Fix.** The guest's packet after 1 s of silence of both ends is a new opening, if the rules denied the outside at that version, and have stopped none of its packets yet. The next packet of the outside then counts as its answer.

**Rejected.** The silence of the outside alone, as between ports: a failed uplink would then resume a revoked flow to which the guest keeps sending. The first version used the host's observation of the guest's queue,
which ends before the packet that is being read, so it worked only in unit tests. A timer now detects stalls of the host, during which both ends only seem silent.

The first version also let each later packet of the guest renew the opening at a later version. An independent tester showed that a pause before the deny rule then resumed the flow, so only the packet that ends a pause counts.

It also allowed a pause after a denied packet. The tester pointed out that the backoff of QUIC or DTLS supplies such a pause, so a deny rule would not have ended those flows. A denied packet now rules the takeover out,
also across restarts and moves. A guest's new request looks the same as such a retransmission, so that case stays as in release 5 (`TestKnownIssueGuestDoesNotReplaceAnOutsideOpenerThatWasDenied`).

**Test.** `TestGuestReplacesARevokedOutsideOpenerOnlyAfterAPause`.

**Cost.** 8 bytes per entry, and four timer events per second on a host that receives other protocols than TCP from the outside.
