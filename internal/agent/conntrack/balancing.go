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

const (
	// maxSequenceDistance is how far a segment may be from the expected number at the start and the end of a connection.
	maxSequenceDistance = 1 << 20
	// minPinAge is how long the pin of a flow stays although another backend answers, because that may be the answer to a
	// packet from before the pin. If the backend has failed, the gateways ignore the pin anyway.
	minPinAge   = time.Second
	pinTimeUnit = 50 * time.Millisecond
)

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

// OwnsPacket reports whether the inbound packet in data belongs to the entry of connection. Another backend may have a
// connection with the same ports: the successor of a closed one, or the one whose answer to a retransmitted SYN came first.
func (t *Table) OwnsPacket(now time.Duration, connection Connection, info *packet.Info, data []byte) bool {
	tracked := t.findLive(now, connection.key)
	if tracked == nil || !connection.key.isTCP() || !info.HasTransportHeader() {
		return tracked != nil
	}
	local, peer := tracked.ends[sideLocal], tracked.ends[sidePeer]
	var quoted packet.Info
	isError := info.ParseQuote(data, &quoted)
	switch {
	case tracked.isClosed():
		return !isError && peer&endHasSequence != 0 && areSequencesClose(info.TCPSequence, tracked.nextSequences[sidePeer])
	case peer&endAcknowledged != 0 || !isError && info.TCPFlags&packet.TCPAck == 0:
		return true
	case local&(endAcknowledged|endHasSequence) == endAcknowledged:
		// A record has no sequence numbers. A duplicate SYN clears both flags, but not the number.
		return true
	case isError:
		return areSequencesClose(tcpipheader.TCP(data[info.PayloadOffset+quoted.TransportOffset:]).SequenceNumber(), tracked.nextSequences[sideLocal])
	}
	return areSequencesClose(tcpipheader.TCP(data[info.TransportOffset:]).AckNumber(), tracked.nextSequences[sideLocal])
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
}

func (e *entry) getPin() (pin Pin) {
	if e.flags&flagPeerForwards != 0 {
		pin.PinnedPortID = e.peerPortID
	}
	if e.peerPortID != 0 {
		pin.PeerVersion = e.version
	}
	return pin
}

// isRivalAnswer reports whether an inbound packet of a pinned connection is from a second backend, which has received a SYN or
// a first datagram that was repeated across a change. The guest has taken the first answer, so the pin must stay.
func (e *entry) isRivalAnswer(now time.Duration, info *packet.Info, header *geneve.Header) bool {
	switch {
	case e.peerPortID == header.Source.PortID || e.getOpener() != sideLocal:
		return false
	case info.Protocol == packet.ProtocolTCP:
		return isSYNACK(info) && e.ends[sidePeer]&endAcknowledged != 0 && e.ends[sideLocal]&endSynchronizing == 0 && !e.isClosed()
	}
	const answerFlags = geneve.FlagForwarded | geneve.FlagReply
	return header.Flags&(answerFlags|geneve.FlagOpeningDenied) == answerFlags && uint16(now/pinTimeUnit)-e.pinnedAt <= uint16(minPinAge/pinTimeUnit)
}

func (e *entry) recordForwarding(now time.Duration, header *geneve.Header, previousPeerID uint64) {
	e.flags &^= flagPeerForwards
	if header.Flags&geneve.FlagForwarded != 0 && header.Source.PortID != geneve.ExternalPortID {
		e.flags |= flagPeerForwards
		if e.peerPortID != previousPeerID {
			e.pinnedAt = uint16(now / pinTimeUnit)
		}
	}
}
