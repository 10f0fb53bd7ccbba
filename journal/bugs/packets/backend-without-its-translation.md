# A backend without its entry reset its clients' connections

**Found by** independent testers. A backend's host lost its entries, or a former backend moved and sent before its handoff. The guest's segment left with the port's own address, or for an alias of the client's port, and the client answered with a RST.

**Cause.** Only the backend's entry had the translation.

**Fix.** The client's host looks for an established connection to that port whose sequence numbers fit the segment, under each alias and each pinned address. It drops the segment, and sends the backend's entry as it does for a
[lost UDP entry](../../decisions/lost-connection-entries.md). The retransmission has the right addresses. Rewriting the segment at the client would have saved that retransmission, but delivered a packet that no gateway has judged with those addresses.

The first version trusted the numbers of any segment. The simulation's guests send 0 in all of them, so a router's own segment fitted a connection through it (`TestUnnumberedSegmentRestoresNoTranslation`).

**Tests.** `TestBackendSendsFirstAfterTheLossOfItsEntries` with real guests, and internal/agent/core/lost_translation_test.go.

**Cost.** One retransmission per connection. A segment without a handshake costs its receiver up to 17 lookups more, and the first one after a sweep builds an index of the pinned connections.

**Open.** The outside has no host (`TestKnownIssuePublicBackendWithoutItsEntryRepliesFromItsOwnAddress`).

An independent tester found a second open case, which release 5 has too: a connection with a port alias stalls if the client sends first. `selectTranslation` gives a segment without an entry no alias, so the guest takes it for
one of the connection that has the original port number. The guest's answer belongs to that connection, and does not restore the aliased one (`TestKnownIssueClientsSegmentRestoresNoPortAlias`). No fix was tried.
