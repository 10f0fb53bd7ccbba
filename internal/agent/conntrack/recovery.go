package conntrack

import (
	"time"

	"fathom.example/fathom/internal/network/packet"
)

// A packet of a connection whose entry was lost looks like an opening. It can be sent as a query, with
// geneve.UnknownOpener, which the peer's host then judges by its own entry. Denied queries reach that host, so their
// rate is limited. See journal/decisions/lost-connection-entries.md.
const (
	// queryCost limits a port to 5,000 packets per second.
	queryCost = 200 * time.Microsecond
	// maxQueryBurst bounds the queries that are sent at once. Half of it is reserved for each connection's first packet in a queryInterval.
	maxQueryBurst = time.Second
	queryInterval = 200 * time.Millisecond
)

// QueryPriority orders the outbound packets that may belong to a lost entry.
type QueryPriority uint8

// Values of QueryPriority.
const (
	NoQuery QueryPriority = iota
	repeatedQuery
	firstQuery
)

// getQueryPriority is for an outbound packet at now that recordPacket has recorded.
func (e *entry) getQueryPriority(now, previouslySentAt time.Duration, info *packet.Info) QueryPriority {
	switch {
	case !e.isUnanswered() || info.IsICMP() || isInitialSYN(info):
		return NoQuery
	case now/queryInterval == previouslySentAt/queryInterval:
		return repeatedQuery
	}
	return firstQuery
}

// AdmitQueries reports whether packetCount packets may be sent as queries, and charges the port for them. The
// rest of a batch, which has one value of now, follows an admitted packet however it is divided into runs.
func (t *Table) AdmitQueries(now time.Duration, priority QueryPriority, packetCount int) bool {
	usedBurst := max(0, t.queryBurstEndsAt-now)
	isExhausted := usedBurst >= maxQueryBurst || priority == repeatedQuery && usedBurst >= maxQueryBurst/2
	if isExhausted && now != t.queriedAt {
		return false
	}
	t.queriedAt = now
	t.queryBurstEndsAt = now + usedBurst + time.Duration(packetCount)*queryCost
	return true
}

// HasEvictedSince reports whether an open connection was evicted after since.
func (t *Table) HasEvictedSince(since time.Duration) bool {
	return t.evictedAt != 0 && t.evictedAt > since
}

// GetFlowTimeout returns the idle timeout of protocol, which is neither TCP nor ICMP.
func GetFlowTimeout(protocol uint8) time.Duration {
	return state{}.getTimeout(key{protocol: uint16(protocol)})
}

// BuildResponderRecord returns the entry of the sender of reply, whose flow openerPortID has opened.
func BuildResponderRecord(reply *packet.Info, openerPortID uint64) Record {
	connection, _ := makeKey(reply, sideLocal)
	return encodeResponder(connection, openerPortID, Translation{})
}

// encodeResponder returns the record of an answered connection. It is dated back, so that it replaces only an unanswered entry.
func encodeResponder(connection key, openerPortID uint64, translation Translation) Record {
	end := endSent
	if connection.isTCP() {
		end |= endAcknowledged
	}
	responder := entry{state: state{peerPortID: openerPortID, flags: flagPeerOpened, ends: [2]endFlags{end, end}}, translation: translation}
	return encodeRecord(openerSilence, connection, &responder)
}
