package conntrack

import (
	"time"

	"fathom.example/fathom/internal/network/packet"
)

// Idle timeouts.
const (
	// establishedTCPTimeout also applies to a half-closed connection, which can still carry data.
	establishedTCPTimeout = 5 * 24 * time.Hour
	// transientTCPTimeout applies during the handshake, after a FIN from both ends, and after a valid RST.
	transientTCPTimeout = 2 * time.Minute
	// abandonedTCPTimeout applies while a guest would repeat a segment at least every 2 minutes, if it still had its socket.
	abandonedTCPTimeout = 4 * time.Minute
	udpTimeout          = 2 * time.Minute
	echoTimeout         = time.Minute // RFC 5508, REQ-2
	defaultTimeout      = 10 * time.Minute
)

// entryFlags describe a connection as a whole. Their values are part of the record format.
type entryFlags uint8

const (
	flagPeerOpened entryFlags = 1 << iota
	// flagGuess marks a TCP connection whose opener no host has learned from a SYN.
	flagGuess
	// flagYielded says that one end became the opener because the rules denied the other's opening.
	flagYielded
	// flagPeerReplies says that the peer's host marked its last packet as a reply.
	flagPeerReplies
	// flagReset says that a RST may have ended the connection. flagValidReset adds that its sequence number was checked.
	flagReset
	flagValidReset
	// flagPeerForwards says that the peer's last packet was not from its own address, so it may be a load balancer's backend.
	flagPeerForwards
)

// endFlags describe what one end has sent. Their values are part of the record format.
type endFlags uint8

const (
	// endSent is set by any packet except a RST.
	endSent endFlags = 1 << iota
	endAcknowledged
	endFinished
	// endSynchronizing is set by a SYN until the other end accepts it.
	endSynchronizing
)

// state is the part of an entry that changes rarely.
type state struct {
	// peerPortID is 0 until a packet of the peer has arrived.
	peerPortID uint64
	flags      entryFlags
	// ends is indexed by side.
	ends [2]endFlags
	// isYieldPending is true until the local port sends with flagYielded. Until then records omit the change of opener,
	// because the guest may have been sending to another host.
	isYieldPending bool
	// mayBeRevoked is the result of that function for the peer's last packet.
	mayBeRevoked bool
}

type entry struct {
	state
	// openedAt is when the first host made the entry, or when the opener last yielded.
	openedAt    time.Duration
	activeAt    time.Duration
	localSentAt time.Duration
	// peerSentAt is when the peer's last packet was delivered.
	peerSentAt time.Duration
	// version is the tenant version of the local port's last packet while peerPortID is 0. Afterwards it is that of the packet
	// with which that peer joined the connection. It is 0 if that is unknown.
	version uint64
	// backendVersion is that of the last inbound packet if that was for a load balancer's address, and otherwise 0.
	backendVersion uint64
	// otherRouterID is the opener that the peer's last reply named, if that is another forwarding port than the local one.
	otherRouterID uint64
	// rivalPortID is the sender of the last inbound packet, if that is another backend than the pinned one.
	rivalPortID uint64
	// savedAt and slots are 0 until the entry is in the storage.
	savedAt time.Duration
	slots   entrySlots
	// hasSeenSYN is true if this table has seen the start of the connection, so any earlier record is of another one.
	hasSeenSYN bool
	// isTransferred is true from Table.MarkTransferred until the next packet.
	isTransferred bool
	// isBalanced is true if the local port is a backend of the connection. Only a record of format version 4 keeps it.
	isBalanced bool
	// mayHaveEnded is true from a restart, a move or any RST of the peer until the guest has had a keepalive.
	mayHaveEnded bool
	translation  Translation
	// natPort is the source port that the connection has on the outside, or 0.
	natPort uint16
	// formerNATPort is the last of the natConflictCount ports that the server had in use for other connections.
	formerNATPort    uint16
	natConflictCount uint8
	// pendingQueryCount is the number of the guest's DNS queries without an answer.
	pendingQueryCount uint8
	sequences         sequences
}

func (s state) getOpener() side {
	if s.flags&flagPeerOpened != 0 {
		return sidePeer
	}
	return sideLocal
}

func (s *state) setOpener(opener side) {
	s.flags &^= flagPeerOpened | flagYielded
	s.isYieldPending = false
	if opener == sidePeer {
		s.flags |= flagPeerOpened
	}
}

func (s state) haveBothEnds(flag endFlags) bool { return s.ends[sideLocal]&s.ends[sidePeer]&flag != 0 }

func (s state) isClosed() bool {
	isRefused := s.flags&flagReset != 0 && !s.haveBothEnds(endAcknowledged)
	return isRefused || s.flags&flagValidReset != 0 || s.haveBothEnds(endFinished)
}

func (s state) isEstablished() bool { return s.haveBothEnds(endAcknowledged) && !s.isClosed() }

func (s state) getTimeout(connection key) time.Duration {
	switch {
	case s.isEstablished():
		return establishedTCPTimeout
	case connection.isTCP():
		return transientTCPTimeout
	case uint8(connection.protocol) == packet.ProtocolUDP:
		return udpTimeout
	case connection.isEcho():
		return echoTimeout
	}
	return defaultTimeout
}

func (e *entry) hasExpired(now time.Duration, connection key) bool {
	idleTime := now - e.activeAt
	// Within a tenant, the acknowledgement may have passed another router.
	isAbandoned := idleTime >= abandonedTCPTimeout && e.sequences.awaitsAcknowledgement && e.isWithOutside()
	return isAbandoned || idleTime >= e.getTimeout(connection)
}

func isInitialSYN(info *packet.Info) bool {
	return info.TCPFlags&(packet.TCPSyn|packet.TCPAck|packet.TCPRst) == packet.TCPSyn
}

func isSYNACK(info *packet.Info) bool {
	return info.TCPFlags&(packet.TCPSyn|packet.TCPAck|packet.TCPRst) == packet.TCPSyn|packet.TCPAck
}

// canOpenConnection returns false for the packets that only ever answer another one.
func canOpenConnection(info *packet.Info) bool {
	return info.TCPFlags&packet.TCPRst == 0 && !isSYNACK(info) && !info.IsEchoReply()
}

// recordPacket does not accept a TCP segment of the peer outside the window.
func (e *entry) recordPacket(now time.Duration, info *packet.Info, sender side) {
	e.isTransferred = false
	if sender == sideLocal {
		e.localSentAt = now
		e.isYieldPending = false
	} else {
		e.peerSentAt = now
	}
	if info.Protocol == packet.ProtocolTCP {
		e.recordSegment(now, info, sender)
	} else {
		e.activeAt = now
		e.ends[sender] |= endSent
	}
}
