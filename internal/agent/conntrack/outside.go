package conntrack

// The outside has no host whose marks could correct an entry, so the port's own hosts must never forget who opened a
// connection with it. See journal/bugs/packets/moved-guest-opens-outside-flow.md.

import (
	"time"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

func (s state) isWithOutside() bool { return s.peerPortID == geneve.ExternalPortID }

// isOpenerByFirstPacket reports whether only the order of the packets shows the opener, and not their content.
func (s state) isOpenerByFirstPacket(connection key) bool {
	return !connection.isEcho() && (!connection.isTCP() || s.flags&flagGuess != 0)
}

// adoptFirstOpener gives e, the result of a merge, the opener of whichever entry was made first. The other one took a packet
// from the middle of the connection for its opening.
func (e *entry) adoptFirstOpener(connection key, existing, imported *entry) {
	first, second := imported, existing
	if existing.openedAt < imported.openedAt {
		first, second = existing, imported
	}
	hasOtherPeer := func(candidate *entry) bool { return candidate.peerPortID != 0 && !candidate.isWithOutside() }
	// A yield, and the first packet through a NAT, replace the opener on purpose.
	if !first.isWithOutside() && !second.isWithOutside() || hasOtherPeer(first) || hasOtherPeer(second) ||
		!second.isOpenerByFirstPacket(connection) || second.flags&flagYielded != 0 || second.natPort != 0 {
		return
	}
	const openerFlags = flagPeerOpened | flagGuess | flagYielded
	e.flags = e.flags&^openerFlags | first.flags&openerFlags
	e.peerPortID, e.openedAt, e.isYieldPending = geneve.ExternalPortID, first.openedAt, false
	e.ends[first.getOpener()] |= first.ends[first.getOpener()] & endSent
	if first.isUnanswered() && second.getOpener() == sidePeer && !connection.isTCP() {
		e.ends[sidePeer] = 0 // The rules may have denied the port's attempt, which the peer's next packet shows.
	}
}

// assumesOpener reports whether a packet from sender is a reply by an entry that no former host of the port has confirmed.
func (t *Table) assumesOpener(now time.Duration, info *packet.Info, sender side) bool {
	connection, isTracked := makeKey(info, sender)
	tracked := t.findLive(now, connection)
	return isTracked && tracked != nil && tracked.openedAt >= t.ObservedSince && tracked.isOpenerByFirstPacket(connection) &&
		!tracked.translation.IsRewritten && tracked.getOpener() != sender && (sender == sidePeer || tracked.isWithOutside())
}

// AssumesLocalOpener reports whether a handoff may still show that an inbound packet from the outside is no reply.
func (t *Table) AssumesLocalOpener(now time.Duration, info *packet.Info) bool {
	return t.assumesOpener(now, info, sidePeer)
}

// AssumesOutsideOpener reports whether a handoff may still show that an outbound packet is no reply to the outside.
func (t *Table) AssumesOutsideOpener(now time.Duration, info *packet.Info) bool {
	return t.assumesOpener(now, info, sideLocal)
}

// mayBeRevoked reports whether an uplink has seen the flow of an inbound packet before the port's move, and the rules have denied one of
// its directions during its life. Only the former host knows whether that was the opener's.
func mayBeRevoked(header *geneve.Header) bool {
	return header.OpenerPortID == geneve.UnknownOpener && header.Source.PortID == geneve.ExternalPortID
}

// awaitsOpener reports whether the entry was made after a move and without a handshake, and a handoff may still correct its opener.
func (t *Table) awaitsOpener(now time.Duration, tracked *entry, protocol uint8) bool {
	if protocol == packet.ProtocolTCP && tracked.flags&flagGuess == 0 {
		return false
	}
	return t.mayGetEntries(now) && tracked.openedAt >= t.ObservedSince || t.IsOwedHandoff(now) && tracked.openedAt >= t.owed.since
}

// BuildOpenerReport returns the geneve.ControlOpenerReport that answers a delivered packet. It returns false if header asks for
// none, or if the opener is uncertain or denied.
func (t *Table) BuildOpenerReport(now time.Duration, info *packet.Info, header *geneve.Header) (report geneve.Header, isDue bool) {
	if header.Source.PortID != geneve.ExternalPortID || header.Flags&(geneve.FlagReturned|geneve.FlagRouted) != 0 {
		return report, false
	}
	tracked := t.findByPacket(now, info, sidePeer)
	if tracked == nil || tracked.isYieldPending || t.awaitsOpener(now, tracked, info.Protocol) {
		return report, false
	}
	report = geneve.Header{Control: geneve.ControlOpenerReport, TenantID: header.TenantID, Token: header.Token}
	if tracked.getOpener() == sideLocal {
		return report, header.Flags&geneve.FlagOpeningDenied == 0
	}
	report.Flags = geneve.FlagReply
	return report, header.Flags&geneve.FlagDecided != 0
}

// evictedOpening remembers, in 8 bytes, that the outside has opened a connection whose entry was evicted.
type evictedOpening struct {
	fingerprint     uint32
	expiresAtSecond uint32
}

func (t *Table) locateEvictedOpening(connection key) (opening *evictedOpening, fingerprint uint32) {
	digest := connection.computeDigest()
	return &t.evictor.openings[(digest>>32)%uint64(len(t.evictor.openings))], uint32(digest)
}

// recordEvictedOpening is for an open connection that is being evicted.
func (t *Table) recordEvictedOpening(connection key, evicted *entry) {
	if !evicted.isWithOutside() || evicted.getOpener() != sidePeer || connection.isEcho() {
		return
	}
	if t.evictor.openings == nil {
		t.evictor.openings = make([]evictedOpening, t.limit)
	}
	opening, fingerprint := t.locateEvictedOpening(connection)
	*opening = evictedOpening{fingerprint, uint32((evicted.activeAt + evicted.getTimeout(connection)) / time.Second)}
}

// restoreEvictedOpening makes the outside the opener of created, the new entry of an outbound packet, if it has been that.
func (t *Table) restoreEvictedOpening(now time.Duration, connection key, created *entry) {
	if t.evictor == nil || t.evictor.openings == nil {
		return
	}
	if opening, fingerprint := t.locateEvictedOpening(connection); opening.fingerprint == fingerprint &&
		uint32(now/time.Second) <= opening.expiresAtSecond {
		created.setOpener(sidePeer)
		created.peerPortID, created.ends[sidePeer] = geneve.ExternalPortID, endSent
	}
}
