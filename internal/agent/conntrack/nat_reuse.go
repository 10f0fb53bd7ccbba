package conntrack

// A server keeps a closed connection in TIME_WAIT for a minute or more, which is longer than a busy block can leave its port
// unused. It accepts a new SYN meanwhile only if that has a later timestamp or, in some systems, a higher sequence number
// (RFC 6191). Otherwise the handshake needs a RST and a second SYN. A guest offsets both values at random for each private
// port, so each holds for half of the closed connections, and the host chooses among them.

import (
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"fathom.example/fathom/internal/network/packet"
)

// synTimestamp is the TCP timestamp of a connection's SYN, which may have none.
type synTimestamp struct {
	value   uint32
	isKnown bool
}

// opening is what a server in TIME_WAIT compares of a connection's first packet. It is zero unless that is a SYN.
type opening struct {
	isSYN     bool
	sequence  uint32
	timestamp synTimestamp
}

func readOpening(info *packet.Info, data []byte) opening {
	if !isInitialSYN(info) {
		return opening{}
	}
	options := header.ParseSynOptions(data[info.TransportOffset+header.TCPMinimumSize:info.PayloadOffset], false)
	return opening{true, info.TCPSequence, synTimestamp{options.TSVal, options.TS}}
}

// reuseRank orders the connections whose NAT port a new connection may take. A higher rank is better.
type reuseRank uint8

const (
	rankInUse reuseRank = iota
	rankIdle
	rankAbandoned
	// The remaining ranks are of closed connections, by which of the SYN's values a server would accept.
	rankClosed
	rankSequenceAccepted
	rankTimestampAccepted
	rankAccepted
)

// rankClosedConnection ranks a closed connection, whose own SYN had timestamp.
func (o opening) rankClosedConnection(closed *entry, timestamp synTimestamp) reuseRank {
	hasHigherSequence := closed.sequences.hasNext[sideLocal] && isAfter(o.sequence, closed.sequences.next[sideLocal])
	hasTimestamps := o.timestamp.isKnown && timestamp.isKnown
	switch hasLaterTimestamp := hasTimestamps && int32(o.timestamp.value-timestamp.value) > 0; {
	case !o.isSYN, hasHigherSequence && (hasLaterTimestamp || !hasTimestamps):
		return rankAccepted
	case hasLaterTimestamp:
		return rankTimestampAccepted
	case hasHigherSequence:
		return rankSequenceAccepted
	}
	return rankClosed
}
