package conntrack

// An entry follows the socket of the local guest, which can harm only its own connections. The guest's segments say which
// sequence numbers are current, and a segment of the peer changes the entry only if it fits them (RFC 5961, RFC 7857).
// Whether it is delivered does not depend on that. See journal/decisions/tcp-windows.md.

import (
	"time"

	"fathom.example/fathom/internal/network/packet"
)

const (
	// maxWindow is how far beyond a gap a segment is still taken for one of its connection.
	maxWindow = 1 << 25
	// sequenceSlack is how far a number may lag because of reordering. The guest's saved number lags by at most as much.
	sequenceSlack = 1 << 16
	// resetTransitTime bounds the time in which a guest still sends segments that it has queued before a RST.
	resetTransitTime = time.Second
)

// sequences are the TCP sequence numbers of an entry. Arrays are indexed by side.
type sequences struct {
	// next follows the last number that the guest has sent, and the last one of the peer that was delivered without a gap.
	next [2]uint32
	// acknowledged is the latest acknowledgement number that a side has sent.
	acknowledged [2]uint32
	// afterFIN follows the number of the peer's FIN, which counts when no gap precedes it.
	afterFIN uint32
	// afterSYN follows the synLength numbers of the guest's last SYN. synLength is 0 if that is unknown.
	afterSYN uint32
	// savedNext is next when the entry was saved.
	savedNext [2]uint32
	synLength uint16

	hasNext, hasAcknowledged [2]bool
	hasFIN                   bool
	// isStale is true from a restart or a move until the guest's next acknowledgement.
	isStale bool
	// mayLackSegments is true if next of the guest may be from a retransmission, because the host has not seen all its segments.
	mayLackSegments, savedMayLackSegments bool
	// awaitsAcknowledgement is true from the guest's repetition of data or a FIN until the peer's next segment. It is not saved.
	awaitsAcknowledgement bool
	// isResetExact is true if the peer's last RST had the one number with which a guest must accept it.
	isResetExact bool
}

func isAfter(first, second uint32) bool { return int32(first-second) > 0 }

// isInRange includes both bounds.
func isInRange(number, lowest, highest uint32) bool { return number-lowest <= highest-lowest }

// getSequenceEnd returns the sequence number that follows a segment.
func getSequenceEnd(info *packet.Info) uint32 {
	end := info.TCPSequence + uint32(info.Length-info.PayloadOffset)
	if info.TCPFlags&(packet.TCPSyn|packet.TCPFin) != 0 {
		end++
	}
	return end
}

func (s *sequences) getSum() uint32 { return s.next[sideLocal] + s.next[sidePeer] }

// needsSave reports whether the saved numbers lag too much. That of the peer must be exact, because a RST must match it.
func (s *sequences) needsSave() bool {
	return s.next[sidePeer] != s.savedNext[sidePeer] || s.mayLackSegments != s.savedMayLackSegments ||
		s.next[sideLocal]-s.savedNext[sideLocal] > sequenceSlack
}

func (s *sequences) markSaved() { s.savedNext, s.savedMayLackSegments = s.next, s.mayLackSegments }

// isStrayReset reports whether a segment of the guest is a RST that answers a segment of another connection with these ports.
func (e *entry) isStrayReset(info *packet.Info) bool {
	return info.TCPFlags&packet.TCPRst != 0 && e.ends[sideLocal]&endAcknowledged != 0 && !e.sequences.isGuestsNumber(info.TCPSequence)
}

// isGuestsNumber reports whether number may be among those that the guest has sent last.
func (s *sequences) isGuestsNumber(number uint32) bool {
	lowest, highest := s.next[sideLocal]-maxWindow, s.next[sideLocal]+sequenceSlack
	if s.mayLackSegments {
		highest += maxWindow
	}
	if s.hasAcknowledged[sidePeer] {
		lowest = s.acknowledged[sidePeer] - sequenceSlack
	}
	return !s.hasNext[sideLocal] || isInRange(number, lowest, highest)
}

// answersSYN reports whether a segment of the peer acknowledges the guest's pending SYN.
func (e *entry) answersSYN(info *packet.Info) bool {
	s := &e.sequences
	return e.ends[sideLocal]&endSynchronizing != 0 && info.TCPFlags&packet.TCPAck != 0 &&
		(s.synLength == 0 || isInRange(info.TCPAcknowledgement, s.afterSYN-uint32(s.synLength), s.afterSYN))
}

// isInWindow reports whether a segment of the peer may belong to the connection of the entry, as far as that knows its numbers.
func (e *entry) isInWindow(info *packet.Info) bool {
	s := &e.sequences
	switch {
	case info.TCPFlags&(packet.TCPSyn|packet.TCPRst) != 0 && (isInitialSYN(info) || e.answersSYN(info)):
		return true
	case !s.hasAcknowledged[sideLocal]:
		return s.synLength == 0 || e.ends[sideLocal]&endSynchronizing == 0 || e.haveBothEnds(endAcknowledged) || e.answersSYN(info)
	case info.TCPFlags&packet.TCPRst != 0:
		lowest := s.acknowledged[sideLocal]
		if e.ends[sidePeer]&endFinished != 0 {
			lowest-- // The RST of a closed socket can have the number of its FIN.
		}
		return isInRange(info.TCPSequence, lowest, s.next[sidePeer]+sequenceSlack)
	}
	return info.TCPFlags&packet.TCPAck != 0 && s.isGuestsNumber(info.TCPAcknowledgement) &&
		isInRange(info.TCPSequence, s.acknowledged[sideLocal]-sequenceSlack, s.next[sidePeer]+maxWindow)
}

// recordSegment records a segment of the guest that is no stray RST, or one of the peer that isInWindow.
func (e *entry) recordSegment(now time.Duration, info *packet.Info, sender side) {
	switch {
	case info.TCPFlags&packet.TCPRst != 0:
		e.recordReset(info, sender)
	case isInitialSYN(info):
		e.recordSYN(info, sender)
	case sender == sideLocal && e.precedesReset(now, info):
		return
	default:
		if isSYNACK(info) && e.ends[sender.getOpposite()]&endSynchronizing != 0 {
			e.recordAcceptance(info, sender)
		}
		if sender == sideLocal && e.contradictsPeer(info) {
			e.ends[sidePeer] &^= endAcknowledged
		}
		e.ends[sender] |= endSent
		if info.TCPFlags&packet.TCPAck != 0 {
			e.ends[sender] |= endAcknowledged
		}
		if sender == sideLocal {
			e.recordGuestsNumbers(info)
		} else {
			e.recordPeersNumbers(info)
		}
		if s := &e.sequences; s.hasFIN && s.hasAcknowledged[sideLocal] && isInRange(s.afterFIN, s.acknowledged[sideLocal], s.next[sidePeer]) {
			e.ends[sidePeer] |= endFinished
		}
	}
	e.activeAt = now
}

// contradictsPeer reports whether the guest's first segment shows that the peer's unchecked ones were of another connection.
func (e *entry) contradictsPeer(info *packet.Info) bool {
	s := &e.sequences
	return e.ends[sideLocal]&endAcknowledged == 0 && !s.hasAcknowledged[sideLocal] && s.hasNext[sidePeer] &&
		!isInRange(info.TCPAcknowledgement, s.next[sidePeer]-maxWindow, s.next[sidePeer]+maxWindow)
}

// recordReset closes the connection if the guest's socket is gone, or will accept the RST. Any other RST of the peer only sets
// flagReset: the entry's numbers may be unknown, and a guest without RFC 5961 accepts each RST in its window.
func (e *entry) recordReset(info *packet.Info, sender side) {
	s := &e.sequences
	switch {
	case sender == sideLocal:
		e.flags |= flagReset | flagValidReset
		s.isResetExact = false
	case s.hasAcknowledged[sideLocal] && s.matchesReset(info.TCPSequence) || s.synLength != 0 && e.answersSYN(info):
		e.flags |= flagReset | flagValidReset
		s.isResetExact = info.TCPSequence == s.next[sidePeer]
	default:
		e.flags |= flagReset
	}
}

// matchesReset reports whether a RST in the window has a number that the guest may expect next, or that of the peer's FIN.
func (s *sequences) matchesReset(sequence uint32) bool {
	return sequence == s.next[sidePeer] || s.hasFIN && sequence+1 == s.afterFIN || !s.isStale && isAfter(s.next[sidePeer], sequence)
}

// precedesReset reports whether the guest may have sent a segment before it received the RST that has closed the connection.
func (e *entry) precedesReset(now time.Duration, info *packet.Info) bool {
	return e.flags&flagValidReset != 0 && e.sequences.isResetExact && now-e.activeAt < resetTransitTime &&
		!isSYNACK(info) && !isAfter(info.TCPAcknowledgement, e.sequences.next[sidePeer])
}

// recordSYN starts a new connection, unless that would discard one that may still be in use. An established end
// ignores a SYN, and the rules may deny a local one, so such a SYN takes effect only when the other end accepts it.
func (e *entry) recordSYN(info *packet.Info, sender side) {
	s := &e.sequences
	isPeerConnecting := e.getOpener() == sidePeer && !e.isClosed()
	// A guest need not answer a repeated SYN, so its earlier SYN-ACK must still count.
	isRepeated := sender == sidePeer && isPeerConnecting && e.ends[sideLocal]&endAcknowledged != 0 && s.hasNext[sidePeer] &&
		s.next[sidePeer] == info.TCPSequence+1
	if !e.isEstablished() && !isRepeated && (sender == sidePeer || !isPeerConnecting) {
		e.state = state{peerPortID: e.peerPortID}
		e.setOpener(sender)
		e.hasSeenSYN = true
		*s = sequences{next: s.next} // OwnsPacket needs the guest's number after a duplicate SYN.
		s.next[sender], s.hasNext[sender] = getSequenceEnd(info), true
	}
	if sender == sideLocal {
		s.afterSYN = getSequenceEnd(info)
		s.synLength = uint16(s.afterSYN - info.TCPSequence)
	}
	e.ends[sender] |= endSent | endSynchronizing
}

// recordAcceptance starts the connection that the SYN-ACK of sender accepts.
func (e *entry) recordAcceptance(info *packet.Info, sender side) {
	opener := sender.getOpposite()
	e.state = state{peerPortID: e.peerPortID, flags: e.flags & flagPeerReplies}
	e.setOpener(opener)
	e.ends[opener] = endSent
	s := sequences{hasNext: [2]bool{true, true}, hasAcknowledged: [2]bool{true, true}}
	s.next[opener], s.acknowledged[sender] = info.TCPAcknowledgement, info.TCPAcknowledgement
	s.next[sender], s.acknowledged[opener] = info.TCPSequence+1, info.TCPSequence+1
	e.sequences = s
}

func (e *entry) recordGuestsNumbers(info *packet.Info) {
	s := &e.sequences
	e.flags &^= flagReset | flagValidReset // The guest still has its socket.
	if acknowledged := info.TCPAcknowledgement; info.TCPFlags&packet.TCPAck != 0 {
		previous := s.acknowledged[sideLocal]
		if s.hasAcknowledged[sideLocal] && !isInRange(acknowledged, previous-sequenceSlack, s.next[sidePeer]+maxWindow) {
			*s = sequences{} // The host has missed a part of the connection, or the start of another one.
		}
		if !s.hasAcknowledged[sideLocal] || isAfter(acknowledged, s.next[sidePeer]) {
			s.next[sidePeer], s.hasNext[sidePeer] = acknowledged, true
		}
		s.acknowledged[sideLocal], s.hasAcknowledged[sideLocal], s.isStale = acknowledged, true, false
	}
	end := getSequenceEnd(info)
	if !s.hasNext[sideLocal] || isAfter(end, s.next[sideLocal]) {
		s.mayLackSegments = s.mayLackSegments || !s.hasNext[sideLocal] || isAfter(info.TCPSequence, s.next[sideLocal])
		s.next[sideLocal], s.hasNext[sideLocal] = end, true
	} else if end != info.TCPSequence && (!s.hasAcknowledged[sidePeer] || isAfter(end, s.acknowledged[sidePeer])) {
		s.awaitsAcknowledgement = true
	}
	if end == s.next[sideLocal] && (end == info.TCPSequence || info.TCPFlags&(packet.TCPSyn|packet.TCPFin) != 0) {
		s.mayLackSegments = false // Unlike data, these segments have the guest's highest number.
	}
	if info.TCPFlags&packet.TCPFin != 0 && end == s.next[sideLocal] {
		e.ends[sideLocal] |= endFinished
	}
}

func (e *entry) recordPeersNumbers(info *packet.Info) {
	s := &e.sequences
	s.awaitsAcknowledgement = false
	end := getSequenceEnd(info)
	isNew := !s.hasNext[sidePeer] || isAfter(end, s.next[sidePeer]) && !isAfter(info.TCPSequence, s.next[sidePeer])
	if isNew {
		s.next[sidePeer], s.hasNext[sidePeer] = end, true
	}
	// Segments that were in flight during the guest's RST, or that the peer's RST has overtaken, do not reopen the connection.
	if e.flags&flagValidReset == 0 || isNew && s.isResetExact {
		e.flags &^= flagReset | flagValidReset
	}
	if info.TCPFlags&packet.TCPFin != 0 {
		s.afterFIN, s.hasFIN = end, true
	}
	if !s.hasAcknowledged[sideLocal] || !s.hasNext[sideLocal] {
		return // Nothing has checked the acknowledgement.
	}
	acknowledged := info.TCPAcknowledgement
	if isAfter(acknowledged, s.next[sideLocal]) {
		acknowledged = s.next[sideLocal]
	}
	if !s.hasAcknowledged[sidePeer] || isAfter(acknowledged, s.acknowledged[sidePeer]) {
		s.acknowledged[sidePeer], s.hasAcknowledged[sidePeer] = acknowledged, true
	}
}
