package conntrack

import (
	"time"

	"fathom.example/fathom/internal/network/packet"
)

// HandoffTimeout after the port's arrival, its packets stop waiting for a handoff. From then on, the peers know its connections
// by the NAT ports that this host has selected.
const HandoffTimeout = 500 * time.Millisecond

// isHandoffLate reports whether the peers may already know the NAT ports that this host has selected.
func (t *Table) isHandoffLate(now time.Duration) bool {
	return now-t.ObservedSince >= HandoffTimeout || t.nat != nil && t.nat.hasRestoredPort
}

// selectLateNATPort returns the NAT port of a connection whose record has natPort and arrives late. It takes
// none from an entry that has been active since recordActiveAt, unless that is a TCP connection without an answer.
func (t *Table) selectLateNATPort(now time.Duration, connection key, natPort uint16, recordActiveAt time.Duration) uint16 {
	isInUse := func(tracked *entry) bool {
		return tracked != nil && tracked.natPort != 0 && tracked.activeAt > recordActiveAt && (!connection.isTCP() || !tracked.isUnanswered())
	}
	if existing := t.findLive(now, connection); isInUse(existing) {
		return existing.natPort
	}
	if other, isUsed := t.getNATIndex().connections[makeNATKey(connection, natPort)]; isUsed && isInUse(t.findLive(now, other.connection)) {
		return 0
	}
	return natPort
}

// LacksEntry reports whether an outbound packet belongs to a connection that the table does not have.
func (t *Table) LacksEntry(now time.Duration, info *packet.Info) bool {
	connection, isTracked := makeKey(info, sideLocal)
	return isTracked && t.findLive(now, connection) == nil
}

// RecordEarlySYNACK follows TrackOutbound for a packet of a backend. If that is a SYN-ACK whose entry may be in transit, it keeps its
// sequence number, by which OwnsPacket recognizes the client's acknowledgement. The new entry is a guess, like that of any later segment.
func (t *Table) RecordEarlySYNACK(now time.Duration, version uint64, info *packet.Info) {
	if !isSYNACK(info) || !t.mayGetEntries(now) || !t.LacksEntry(now, info) {
		return
	}
	connection, _ := makeKey(info, sideLocal)
	created := newEntry(now, connection)
	created.version, created.isBalanced = version, true
	created.recordPacket(now, info, sideLocal)
	t.commitChange(now, connection, t.insert(now, connection, created), created.state)
}
