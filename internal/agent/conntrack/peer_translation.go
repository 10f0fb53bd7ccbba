package conntrack

// A backend's host without the entry of a connection cannot undo its Translation, so the guest's segments leave with the port's own
// address, or for an alias of the client's port. The client would reset the connection. Its host still has the connection, and
// recognizes the segment by its sequence numbers. See journal/decisions/late-handoffs.md.

import (
	"slices"
	"time"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// pinKey is what remains of a pinned TCP connection if the backend sends from its own address.
type pinKey struct {
	peerPortID            uint64
	localPort, remotePort uint16
}

// pinIndex has the remote addresses of all pinned TCP connections, and of some that have ended.
type pinIndex map[pinKey][][16]byte

// indexPin does nothing unless the table has a pinIndex. It discards one that has grown beyond twice the table's limit.
func (t *Table) indexPin(connection key, s state) {
	if t.pins == nil || !connection.isTCP() || s.flags&flagPeerForwards == 0 || s.getOpener() != sideLocal {
		return
	}
	pin := pinKey{s.peerPortID, connection.localPort, connection.remotePort}
	addresses := slices.DeleteFunc(t.pins[pin], func(address [16]byte) bool {
		other := connection
		other.remoteAddress = address
		return other == connection || t.entries.Find(other) == nil
	})
	if t.pins[pin] = append(addresses, connection.remoteAddress); len(t.pins) > 2*t.limit {
		t.pins = nil
	}
}

// getPinIndex builds the index at its first use after a sweep, so that only a table with such segments pays for it.
func (t *Table) getPinIndex() pinIndex {
	if t.pins == nil {
		t.pins = pinIndex{}
		for connection, tracked := range t.entries.All() {
			t.indexPin(connection, tracked.state)
		}
	}
	return t.pins
}

// MayLackTranslation reports whether an inbound packet is a segment from a port's own address, whose host has not seen the handshake.
// Packet generators acknowledge 0 in all connections, so that number identifies none.
func MayLackTranslation(info *packet.Info, header *geneve.Header) bool {
	return header.Flags&(geneve.FlagGuess|geneve.FlagForwarded) == geneve.FlagGuess &&
		info.TCPFlags&(packet.TCPSyn|packet.TCPRst|packet.TCPAck) == packet.TCPAck && info.TCPAcknowledgement != 0
}

// BuildTranslationRecord returns the entry that the host of peerPortID lacks, if its inbound segment belongs to a connection that the
// local port knows by another remote address or another local port number.
func (t *Table) BuildTranslationRecord(now time.Duration, info *packet.Info, peerPortID uint64) (record Record, isFound bool) {
	seen, _ := makeKey(info, sidePeer)
	if tracked := t.findLive(now, seen); tracked != nil && tracked.isEstablished() && tracked.isInWindow(info) {
		return record, false
	}
	for alias := range PortAlias(maxPortAlias + 1) {
		backendsView := Connection{seen.reverse()}.ApplyAlias(alias).key
		addresses := t.getPinIndex()[pinKey{peerPortID, backendsView.remotePort, backendsView.localPort}]
		for _, backendsView.localAddress = range append(slices.Clip(addresses), seen.remoteAddress) {
			tracked := t.findLive(now, backendsView.reverse())
			if tracked != nil && tracked.peerPortID == peerPortID && tracked.getOpener() == sideLocal && tracked.isEstablished() &&
				tracked.sequences.hasAcknowledged[sideLocal] && tracked.sequences.hasNext[sideLocal] && tracked.isInWindow(info) {
				translation := Translation{IsRewritten: backendsView.localAddress != seen.remoteAddress, Alias: alias}
				return encodeResponder(backendsView, t.owner.PortID, translation), true
			}
		}
	}
	return record, false
}

// reverse returns the key that a TCP or UDP connection has at its other end.
func (k key) reverse() key {
	return key{k.remoteAddress, k.localAddress, k.remotePort, k.localPort, k.protocol}
}
