package conntrack

// An entry always has the addresses of its packets on the underlay. That of a load balancer's connection therefore has the
// load balancer's address as the local one, and its existence alone says that the guest's packets need that source.
// See journal/decisions/load-balancers.md.

import (
	"net/netip"
	"time"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// maxClosingDistance is how far the sequence number of a closed connection's late segment may be from the peer's last one.
const maxClosingDistance = 1 << 20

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

// OwnsPacket reports whether an inbound packet of connection belongs to its entry. A closed entry may be that of an earlier
// connection with the same ports, whose successor is on another backend.
func (t *Table) OwnsPacket(now time.Duration, connection Connection, info *packet.Info) bool {
	tracked := t.findLive(now, connection.key)
	if tracked == nil || !tracked.isClosed() || info.Protocol != packet.ProtocolTCP || !info.HasTransportHeader() {
		return tracked != nil
	}
	distance := info.TCPSequence - tracked.nextSequences[sidePeer] + maxClosingDistance
	return tracked.ends[sidePeer]&endHasSequence != 0 && distance <= 2*maxClosingDistance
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

// isRivalAnswer reports whether an inbound packet is from a second backend that has accepted the connection's SYN, which
// was retransmitted across a change. The guest has taken the first answer, so the pin must stay.
func (e *entry) isRivalAnswer(info *packet.Info, header *geneve.Header) bool {
	return e.flags&flagPeerForwards != 0 && isSYNACK(info) && e.peerPortID != header.Source.PortID &&
		e.isEstablishedByPeer()
}

func (e *entry) isEstablishedByPeer() bool {
	return e.ends[sidePeer]&endAcknowledged != 0 && e.ends[sideLocal]&endSynchronizing == 0 && !e.isClosed()
}

func (e *entry) recordForwarding(header *geneve.Header) {
	e.flags &^= flagPeerForwards
	if header.Flags&geneve.FlagForwarded != 0 && header.Source.PortID != geneve.ExternalPortID {
		e.flags |= flagPeerForwards
	}
}
