package core

import (
	"net/netip"
	"time"

	"fathom.example/fathom/internal/network/geneve"
)

const (
	// subpathTimeout is how long a host with a short round trip may take to confirm a subpath.
	subpathTimeout = 100 * time.Millisecond
	// subpathCheckInterval is the age of the last check at which a packet carries a new one in any case. Each packet
	// of a sparser flow is therefore checked, and a denser flow leaves a dead path within 1.5 s.
	subpathCheckInterval = 600 * time.Millisecond
	// maxShortLength is the longest payload that fits the minimum MTU of IPv6. A longer one has a check of its own.
	maxShortLength = 1120
	// unansweredTimeoutCount consecutive timeouts suggest that no subpath reaches the host.
	unansweredTimeoutCount = 2
)

// subpath selects the outer source port of some of the packets to a host. A packet keeps the subpath index that its
// source host chose for its flow. The gateway checks its hop whenever the source host checks the first one, and at
// least every subpathCheckInterval. After a timeout it uses the next index, so a false one costs only that change.
type subpath struct {
	// checkedAt is the time of the last check in Unix milliseconds, which wraps around.
	checkedAt uint32
	// checkedLength is the length of the payload that carried that check.
	checkedLength uint16
	// skippedLength is that of a long payload that carried no check because a shorter one was unanswered, or 0.
	skippedLength uint16
	// indexOffset is added to the requested index.
	indexOffset uint8
	// timeoutCount counts the consecutive timeouts, up to unansweredTimeoutCount.
	timeoutCount uint8
	isUnanswered bool
}

// getToken returns the token of the last check. It holds the time above the requested index.
func (s *subpath) getToken(requestedIndex uint8) uint16 {
	return uint16(s.checkedAt)*geneve.SubpathCount + uint16(requestedIndex)
}

// getCheckAge allows for the slightly different clocks of Forwarders.
func (s *subpath) getCheckAge(milliseconds uint32) time.Duration {
	return time.Duration(min(milliseconds-s.checkedAt, s.checkedAt-milliseconds)) * time.Millisecond
}

// selectSubpath replaces the sender's subpath and request for confirmation in header with those for the hop to host.
// length is that of the payload. isSuspected means that host may need a detour. paddedLength is 0 unless the payload
// is too short for the check.
func (t *hostTable) selectSubpath(
	now time.Time, header *geneve.Header, host netip.AddrPort, length int,
) (isSuspected bool, paddedLength uint16) {
	isCheckDue := header.Flags&geneve.FlagConfirm != 0
	header.Flags &^= geneve.FlagConfirm
	header.GatewayToken = 0
	if header.Flags&geneve.FlagReturned == 0 {
		header.Token = 0
	}
	if header.ReplyPort == 0 { // The sender does not spread its flows.
		return false, 0
	}
	paths, mutex := t.lockPaths(now, host)
	defer mutex.Unlock()
	requestedIndex := header.SubpathIndex % geneve.SubpathCount
	s := &paths.subpaths[requestedIndex]
	milliseconds := uint32(now.UnixMilli())
	age := s.getCheckAge(milliseconds)
	isTimedOut := s.isUnanswered && age >= paths.getTimeout(subpathTimeout)
	if isTimedOut {
		s.indexOffset++
		s.timeoutCount = min(s.timeoutCount+1, unansweredTimeoutCount)
		paths.recordTimeout(s)
	}
	// The receiver of a relayed message can be a gateway, which answers no check.
	if header.Control == geneve.ControlNone {
		isLonger := length > max(int(s.checkedLength), maxShortLength)
		isCheckDue = isCheckDue || isLonger || age >= subpathCheckInterval
		if isLonger {
			s.skippedLength = max(s.skippedLength, uint16(length))
		}
	}
	if isTimedOut || isCheckDue && !s.isUnanswered {
		s.checkedAt = milliseconds
		s.checkedLength = uint16(length)
		if s.skippedLength > s.checkedLength && header.Control == geneve.ControlNone {
			s.checkedLength, paddedLength = s.skippedLength, s.skippedLength
		}
		s.skippedLength = 0
		s.isUnanswered = true
		header.Flags |= geneve.FlagConfirm
		header.GatewayToken = s.getToken(requestedIndex)
	}
	header.SubpathIndex = (requestedIndex + s.indexOffset) % geneve.SubpathCount
	return s.timeoutCount > 0 || paths.detour != nil && paths.detour.isNeeded, paddedLength
}

// recordAnswer ends the check with token. It ends the detour to host even if it is too late for that, but not if
// the path may have passed the check only because it was short.
func (t *hostTable) recordAnswer(now time.Time, host netip.AddrPort, token uint16) {
	paths, mutex := t.lockPaths(now, host)
	defer mutex.Unlock()
	requestedIndex := uint8(token % geneve.SubpathCount)
	milliseconds := uint32(now.UnixMilli())
	if s := &paths.subpaths[requestedIndex]; s.getToken(requestedIndex) != token {
		paths.recordLateAnswer(milliseconds)
	} else {
		if s.isUnanswered {
			paths.addSample(s.getCheckAge(milliseconds))
		}
		s.isUnanswered = false
		s.timeoutCount = 0
		if d := paths.detour; d != nil && d.lostLength > max(s.checkedLength, maxShortLength) {
			d.passesShortPayloads = true
			return
		}
	}
	if paths.detour != nil {
		*paths.detour = detour{answeredAt: now}
	}
}
