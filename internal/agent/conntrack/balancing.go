package conntrack

// An entry always has the addresses of its packets on the underlay. That of a load balancer's connection therefore has the
// load balancer's address as the local one, and its existence alone says that the guest's packets need that source.
// See journal/decisions/load-balancers.md.

import (
	"net/netip"
	"time"

	tcpipheader "gvisor.dev/gvisor/pkg/tcpip/header"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// maxSequenceDistance is how far a segment may be from the expected number at the start and the end of a connection.
const maxSequenceDistance = 1 << 20

// maxReorderingDelay is how long after a segment of the peer an earlier one may still arrive.
const maxReorderingDelay = time.Second

// Connection identifies a connection from the local port's side.
type Connection struct{ key key }

// IdentifyOutbound returns the connection of the packet in data, which has its transport header, or the one that it quotes.
func IdentifyOutbound(info *packet.Info, data []byte) (Connection, bool) {
	return identifyConnection(info, data, sideLocal)
}

// IdentifyInbound is IdentifyOutbound for a received packet, which may be a later fragment.
func IdentifyInbound(info *packet.Info, data []byte, header *geneve.Header) (Connection, bool) {
	if !info.HasTransportHeader() {
		return Connection{makeFragmentKey(info, header)}, header.OpenerService.Protocol != 0
	}
	return identifyConnection(info, data, sidePeer)
}

func identifyConnection(info *packet.Info, data []byte, sender side) (Connection, bool) {
	connection, isTracked := makeKey(info, sender)
	if quoted := (packet.Info{}); !isTracked && info.ParseQuote(data, &quoted) {
		connection, isTracked = makeKey(&quoted, sender.getOpposite())
	}
	return Connection{connection}, isTracked
}

// GetLocalService returns the protocol and the local port number, which is 0 for echo.
func (c Connection) GetLocalService() geneve.Service {
	if c.key.isEcho() {
		return geneve.Service{Protocol: uint8(c.key.protocol)}
	}
	return geneve.Service{Protocol: uint8(c.key.protocol), Port: c.key.localPort}
}

// ReplaceLocalAddress returns the connection that differs from c only in that address.
func (c Connection) ReplaceLocalAddress(address netip.Addr) Connection {
	c.key.localAddress = address.As16()
	return c
}

// ReplaceRemoteAddress is ReplaceLocalAddress for the other end.
func (c Connection) ReplaceRemoteAddress(address netip.Addr) Connection {
	c.key.remoteAddress = address.As16()
	return c
}

// Contains reports whether the table has a live entry of connection.
func (t *Table) Contains(now time.Duration, connection Connection) bool {
	return t.findLive(now, connection.key) != nil
}

// GetBackendVersion returns a tenant version at which the local port was the backend of connection, or 0.
func (t *Table) GetBackendVersion(now time.Duration, connection Connection) uint64 {
	if tracked := t.findLive(now, connection.key); tracked != nil {
		return tracked.backendVersion
	}
	return 0
}

// OwnsPacket reports whether the inbound packet in data belongs to the entry of connection. Another backend may have a
// connection with the same ports: the successor of one that has ended, perhaps unseen, or the one whose answer to a retransmitted SYN came first.
func (t *Table) OwnsPacket(now time.Duration, connection Connection, info *packet.Info, data []byte) bool {
	tracked := t.findLive(now, connection.key)
	if tracked == nil || !connection.key.isTCP() || !info.HasTransportHeader() {
		return tracked != nil
	}
	// A client's next connection can start near its last sequence number, so only the backend's own numbers tell the two apart.
	s := &tracked.sequences
	guestsNumber, hasGuestsNumber := info.TCPAcknowledgement, info.TCPFlags&packet.TCPAck != 0
	if quoted := (packet.Info{}); info.ParseQuote(data, &quoted) {
		guestsNumber, hasGuestsNumber = tcpipheader.TCP(data[info.PayloadOffset+quoted.TransportOffset:]).SequenceNumber(), true
	}
	isNearPeersNumber := info.IsICMPError() || s.hasNext[sidePeer] && isInRange(info.TCPSequence, s.next[sidePeer]-maxWindow, s.next[sidePeer]+maxWindow)
	switch {
	case tracked.isClosed():
		return hasGuestsNumber && s.hasNext[sideLocal] && isNearPeersNumber && s.isGuestsNumber(guestsNumber)
	case !hasGuestsNumber:
		return !s.hasAcknowledged[sideLocal] || areSequencesClose(info.TCPSequence, s.next[sidePeer]) || isInitialSYN(info)
	case tracked.ends[sidePeer]&endAcknowledged == 0:
		return areSequencesClose(guestsNumber, s.next[sideLocal])
	case tracked.ends[sideLocal]&endAcknowledged == 0 && tracked.ends[sidePeer]&endSynchronizing == 0:
		return false // A segment that no backend owned has made the entry, and the guest has not confirmed it.
	}
	mayBeReordered := now-tracked.peerSentAt < maxReorderingDelay && isInRange(guestsNumber, s.next[sideLocal]-maxWindow, s.next[sideLocal])
	return mayBeReordered || s.isGuestsNumber(guestsNumber)
}

func areSequencesClose(first, second uint32) bool {
	return first-second+maxSequenceDistance <= 2*maxSequenceDistance
}

// Displace removes the entry of connection if that is closed, or only an unanswered attempt of the local port. It returns
// false if a live entry remains.
func (t *Table) Displace(now time.Duration, connection Connection) bool {
	tracked := t.findLive(now, connection.key)
	if tracked == nil {
		return true
	}
	if !tracked.isClosed() && !tracked.isUnanswered() {
		return false
	}
	t.release(connection.key, tracked)
	t.entries.Delete(connection.key)
	return true
}

// Pin keeps a connection on its backend, in case it goes through a load balancer.
type Pin struct {
	// PinnedPortID is the peer if that sends from an address that is not its own, and otherwise 0.
	PinnedPortID uint64
	// PeerVersion is a version at which the backend of the connection was one, or 0.
	PeerVersion uint64
	// BackendVersion is the last version at which the local port has received the connection as a backend, or 0.
	BackendVersion uint64
}

func (e *entry) getPin() (pin Pin) {
	if e.flags&flagPeerForwards != 0 {
		pin.PinnedPortID = e.peerPortID
	}
	if e.peerPortID != 0 {
		pin.PeerVersion, pin.BackendVersion = e.version, e.backendVersion
	}
	return pin
}

// ReleasePin lets another backend's answer pin the flow of an outbound packet, if that is pinned to portID. The answer may have
// overtaken the release.
func (t *Table) ReleasePin(now time.Duration, info *packet.Info, portID uint64) {
	connection, isTracked := makeKey(info, sideLocal)
	if tracked := t.findLive(now, connection); isTracked && tracked != nil && tracked.getPin().PinnedPortID == portID {
		previous := tracked.state
		if tracked.rivalPortID != 0 && tracked.peerSentAt >= tracked.localSentAt {
			tracked.peerPortID, tracked.rivalPortID, tracked.version = tracked.rivalPortID, 0, 0
		} else {
			tracked.flags &^= flagPeerForwards | flagPeerReplies
		}
		t.commitChange(now, connection, tracked, previous)
	}
}

func isFromForwardingPort(header *geneve.Header) bool {
	return header.Flags&geneve.FlagForwarded != 0 && header.Source.PortID != geneve.ExternalPortID
}

// mayBeRivalAnswer reports whether an inbound packet may be from a second backend, which has received a SYN or a datagram that
// was sent before the first answer. Such a packet can be arbitrarily late, and must not set the pin.
func (e *entry) mayBeRivalAnswer(info *packet.Info, header *geneve.Header) bool {
	switch {
	case e.peerPortID == header.Source.PortID || e.getOpener() != sideLocal || !isFromForwardingPort(header):
		return false
	case info.Protocol == packet.ProtocolTCP:
		// A guest that returns to a former host can acknowledge an answer that the entry has not seen.
		isAnsweredElsewhere := e.ends[sideLocal]&^e.ends[sidePeer]&endAcknowledged != 0
		return isSYNACK(info) && (e.ends[sideLocal]&endSynchronizing == 0 || isAnsweredElsewhere)
	}
	return e.flags&flagPeerForwards != 0 && header.Flags&(geneve.FlagReply|geneve.FlagOpeningDenied) == geneve.FlagReply
}

// recordRivalAnswer keeps the entry alive, because the sender may also be the new next hop of a route.
func (e *entry) recordRivalAnswer(now time.Duration, info *packet.Info, portID uint64) {
	e.rivalPortID = portID
	if info.Protocol != packet.ProtocolTCP || e.peerPortID == 0 { // A rival has other sequence numbers than the pin.
		e.recordPacket(now, info, sidePeer)
	}
}

func (e *entry) recordForwarding(header *geneve.Header) {
	e.flags &^= flagPeerForwards
	if isFromForwardingPort(header) {
		e.flags |= flagPeerForwards
	}
}

// discardUnconfirmedPin is for an imported entry. The former host may have received its SYN-ACK after the guest had left.
func (e *entry) discardUnconfirmedPin(connection key) {
	if connection.isTCP() && e.flags&flagPeerForwards != 0 && e.getOpener() == sideLocal && e.ends[sideLocal]&endAcknowledged == 0 {
		e.flags &^= flagPeerForwards
		e.peerPortID = 0
	}
}
