package conntrack

import (
	"time"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// openerSilence is how long an opener whose opening is denied must have sent nothing before the peer can replace it.
// Without it, one reply that was in flight would undo a revocation. Both hosts must have seen the silence, because a
// request and its reply can be in flight for longer.
const openerSilence = time.Second

// claim is what an inbound packet's header says about the opener of its connection.
type claim struct {
	isTCP bool
	// isAnswer is true if the packet cannot open a connection, whatever its marks are.
	isAnswer bool
	// isReply is true if the sender's host or a gateway takes the local end for the opener.
	isReply bool
	// isGuess is true if the sender's host does not know who opened this TCP connection.
	isGuess         bool
	isOpeningDenied bool
	hasYielded      bool
	isOpenerActive  bool
	// isForwarded is true if the sender is a router that need not have seen the local end's packets.
	isForwarded bool
}

func readClaim(info *packet.Info, header *geneve.Header, localPortID uint64) claim {
	flags := header.Flags
	isMarked := flags&geneve.FlagReply != 0
	result := claim{
		isTCP:    info.Protocol == packet.ProtocolTCP,
		isAnswer: !canOpenConnection(info),
		// A routed reply to another next hop is still a reply. A reply to a previous owner of the address is not.
		isReply: flags&geneve.ConditionalFlags != 0 ||
			isMarked && (header.OpenerPortID == localPortID || flags&geneve.FlagRouted != 0),
		isOpeningDenied: flags&geneve.FlagOpeningDenied != 0,
		isOpenerActive:  flags&geneve.FlagOpenerActive != 0,
		hasYielded:      flags&geneve.FlagYielded != 0,
		isForwarded:     flags&geneve.FlagForwarded != 0 && (isMarked || header.OpenerPortID != header.Source.PortID),
	}
	result.isGuess = result.isTCP && (flags&geneve.FlagGuess != 0 || isMarked != result.isReply)
	return result
}

// newEntry returns the entry of a connection before its first packet is recorded.
func newEntry(now time.Duration, connection key) (created entry) {
	created.openedAt = now
	if connection.isTCP() {
		created.flags = flagGuess
	}
	return created
}

func getGuessMark(info *packet.Info) geneve.Flags {
	if info.Protocol == packet.ProtocolTCP {
		return geneve.FlagGuess
	}
	return 0
}

func getReversedService(info *packet.Info) geneve.Service {
	return geneve.Service{Protocol: info.Protocol, Port: info.SourcePort}
}

// hasNewPeer reports whether the remote address has a new owner, which inherits no connection.
func (e *entry) hasNewPeer(header *geneve.Header) bool {
	return e.peerPortID != 0 && e.peerPortID != header.Source.PortID && header.Flags&geneve.FlagForwarded == 0
}

// isPeer reports whether the source port of header, which owns the remote address at header.Version, is the one that
// the local port has sent to. Before an answer only an equal version shows that, since any change may move the address.
func (e *entry) isPeer(header *geneve.Header) bool {
	return e.peerPortID == header.Source.PortID || e.peerPortID == 0 && e.version == header.Version
}

// isUnanswered reports whether the local port has only tried to open the connection. The rules may have denied that.
func (e *entry) isUnanswered() bool {
	return e.getOpener() == sideLocal && e.ends[sidePeer]&endSent == 0
}

// applyClaim changes the opener if an inbound packet shows that the entry is wrong or obsolete. hasObservedSilence
// is that of the Table, and may cost a system call.
func (e *entry) applyClaim(c claim, hasObservedSilence func() bool) {
	e.flags &^= flagPeerReplies
	if c.isReply {
		e.flags |= flagPeerReplies
	}
	hasSent := e.ends[sideLocal]&endSent != 0
	switch {
	case c.isAnswer && !c.isReply:
	case c.isTCP && e.flags&flagGuess == 0:
		// An opener that is known from a SYN changes only with a SYN.
	case c.isTCP && !c.isGuess:
		e.adoptKnownOpener(c)
	case e.getOpener() == sidePeer:
		if c.isReply && c.hasYielded && !c.isOpeningDenied {
			e.setOpener(sideLocal)
		}
	case c.isAnswer:
	case e.isUnanswered() && !c.isReply && (!hasSent || !c.isForwarded || c.isOpeningDenied):
		// No packet of the local port has reached the peer.
		e.setOpener(sidePeer)
	case c.isOpeningDenied && !c.isOpenerActive && hasObservedSilence():
		e.setOpener(sidePeer)
		e.flags |= flagYielded
		e.isYieldPending = true
	}
}

// adoptKnownOpener replaces a guess with what the peer's host has learned from the handshake.
func (e *entry) adoptKnownOpener(c claim) {
	e.flags &^= flagGuess
	if c.isReply {
		e.setOpener(sideLocal)
	} else {
		e.setOpener(sidePeer)
	}
}

// getMarks returns the marks of an outbound packet that recordPacket has recorded.
func (e *entry) getMarks(info *packet.Info) Marks {
	var marks Marks
	if isInitialSYN(info) {
		return marks
	}
	marks.Pin = e.getPin()
	if e.flags&flagGuess != 0 || e.isUnanswered() {
		marks.Flags = getGuessMark(info)
	}
	reversed := getReversedService(info)
	canOpenerChange := marks.Flags != 0 || info.Protocol != packet.ProtocolTCP && !info.IsICMP()
	switch {
	case e.getOpener() == sidePeer:
		marks.Flags |= geneve.FlagReply
		if e.flags&flagYielded != 0 {
			marks.Flags |= geneve.FlagYielded
		}
		if canOpenerChange && e.activeAt-e.peerSentAt < openerSilence {
			marks.Flags |= geneve.FlagOpenerActive
		}
		marks.OpenerPortID = e.peerPortID
		marks.OpenerService = reversed
	case canOpenerChange && e.flags&flagPeerReplies == 0:
		// The peer may take itself for the opener, so it needs to know whether the rules deny that opening.
		marks.OpenerService = reversed
	}
	return marks
}
