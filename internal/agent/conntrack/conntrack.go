// Package conntrack tracks the connections of one port for the stateful firewall. The hosts of both ends record a
// connection, and keep their entries in agreement through the marks in each packet's header.
//
// An entry grants nothing by itself. It only says which end opened the connection, and whoever decides a packet checks
// that the rules still allow that opening. Entries are therefore never invalidated by a change of rules.
package conntrack

import (
	"cmp"
	"time"

	"fathom.example/fathom/internal/base/densemap"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

const (
	// DefaultLimit is the default number of connections of one port.
	DefaultLimit = 65536
	// maxSweptEntries bounds the time of one call of RemoveExpired to less than a millisecond.
	maxSweptEntries = 4096
)

// Owner identifies the port of a table.
type Owner struct {
	TenantID uint64
	PortID   uint64
}

// Marks are the header fields that connection tracking sets in an outbound packet.
type Marks struct {
	Flags         geneve.Flags
	OpenerService geneve.Service
	OpenerPortID  uint64
	Pin
	// QueryPriority is not a header field. See AdmitQueries.
	QueryPriority QueryPriority
	// answeredOpenerID is the local port if it has opened the flow, which is not TCP, and has had an answer.
	answeredOpenerID uint64
	// hasSentHandshake is true if the local port has sent the SYN and an acknowledgement of its TCP connection.
	hasSentHandshake bool
}

// MarkForwarded marks a packet whose source address is not the port's own. It may be a reply to a request that went
// through another forwarding port, so a gateway needs the service of that request. The opener of an answered flow names
// itself, to show that the packet is no such reply.
func (m *Marks) MarkForwarded(info *packet.Info) {
	m.Flags |= geneve.FlagForwarded
	m.OpenerPortID = cmp.Or(m.OpenerPortID, m.answeredOpenerID)
	if m.hasSentHandshake {
		m.Flags &^= geneve.FlagGuess // The answers may go to another forwarding port.
	}
	if info.IsEchoReply() || !info.IsICMP() && !isInitialSYN(info) {
		m.OpenerService = geneve.Service{Protocol: info.Protocol, Port: info.SourcePort | info.EchoID}
	}
}

// ClearReply is for a packet to the outside, which the rules must then permit in its own direction.
func (m *Marks) ClearReply() { m.Flags, m.OpenerPortID = m.Flags&geneve.FlagGuess, 0 }

// Table holds the connections of one port. It is not safe for concurrent use.
type Table struct {
	// ObservedSince is the time from which the host has had the port.
	ObservedSince time.Duration
	// IsFirstBinding is true if no other host has had the port, so that no entry can be in transit.
	IsFirstBinding bool
	// LastChunkAt is when the last chunk of a handoff arrived.
	LastChunkAt time.Duration
	// AwaitsFirstChunk is true while the former host of a moved port may still start its handoff.
	AwaitsFirstChunk bool
	// Observer is nil if each packet of the port reaches the table at once.
	Observer Observer

	owner   Owner
	limit   int
	storage Storage
	entries densemap.Map[key, entry]
	owed    owedHandoff
	// evictor is nil until the table has been full.
	evictor *evictor
	// nat is nil until an entry has had a NAT port.
	nat *natIndex
	// pins is nil unless a segment has needed it since the last sweep.
	pins             pinIndex
	evictionCount    uint64
	evictedAt        time.Duration
	keepaliveIndex   int
	sweepIndex       int
	queriedAt        time.Duration
	queryBurstEndsAt time.Duration
	// unrecordedSendAt is the latest time at which the port may have sent a packet that no entry shows.
	unrecordedSendAt time.Duration
	hasImported      bool
	hasTransferred   bool
	// highestPortAlias is at least the alias of every entry.
	highestPortAlias PortAlias
	// translatedCount is the number of entries with a Translation.
	translatedCount    int
	rewrittenAddresses densemap.Map[localService, []RewrittenAddress]
}

// NewTable returns an empty table for at most limit connections, which it mirrors in storage.
func NewTable(owner Owner, limit int, storage Storage) *Table {
	return &Table{owner: owner, limit: limit, storage: storage}
}

// Owner returns the table's port.
func (t *Table) Owner() Owner { return t.owner }

// Len returns the number of entries, including expired ones that RemoveExpired has not removed yet.
func (t *Table) Len() int { return t.entries.Len() }

// TakeEvictionCount returns the number of open connections that were evicted since the last call.
func (t *Table) TakeEvictionCount() uint64 {
	count := t.evictionCount
	t.evictionCount = 0
	return count
}

// TrackOutbound records the packet in data, which the local port sends and which must have its transport header.
// version is the lowest tenant version at which the packet can be decided.
func (t *Table) TrackOutbound(now time.Duration, version uint64, info *packet.Info, data []byte) Marks {
	connection, isTracked := makeKey(info, sideLocal)
	if !isTracked {
		return t.markError(now, info, data)
	}
	tracked := t.findLive(now, connection)
	if info.TCPFlags&packet.TCPRst != 0 && (tracked == nil || tracked.isStrayReset(info)) {
		return Marks{Flags: geneve.FlagGuess, OpenerService: getReversedService(info), QueryPriority: repeatedQuery}
	}
	if tracked == nil {
		if !canOpenConnection(info) {
			return Marks{Flags: getGuessMark(info)}
		}
		created := newEntry(now, connection)
		if !isInitialSYN(info) {
			t.restoreEvictedOpening(now, connection, &created)
		}
		tracked = t.insert(now, connection, created)
	}
	previous, previouslySentAt := tracked.state, tracked.localSentAt
	tracked.recordPacket(now, info, sideLocal)
	tracked.countQueries(connection, 1)
	if tracked.peerPortID == 0 {
		tracked.version = version
	}
	t.commitChange(now, connection, tracked, previous)
	marks := tracked.getMarks(info)
	if tracked.mayBeRevoked && t.awaitsOpener(now, tracked, info.Protocol) {
		marks.ClearReply()
	}
	marks.QueryPriority = tracked.getQueryPriority(now, previouslySentAt, info)
	if !connection.isTCP() && tracked.getOpener() == sideLocal && !tracked.isUnanswered() {
		marks.answeredOpenerID = t.owner.PortID
	}
	marks.hasSentHandshake = tracked.flags&(flagGuess|flagPeerOpened) == 0 && tracked.ends[sideLocal]&endAcknowledged != 0
	return marks
}

// markError marks an ICMP error as a reply if the local end sends it about a connection that the peer opened. The
// receiver's host recognizes all other errors; see MeetsConditions.
func (t *Table) markError(now time.Duration, info *packet.Info, data []byte) Marks {
	var quoted packet.Info
	if !info.ParseQuote(data, &quoted) {
		return Marks{}
	}
	tracked := t.findByPacket(now, &quoted, sidePeer)
	if tracked == nil {
		return Marks{}
	}
	if quoted.Destination != info.Source || tracked.getOpener() != sidePeer {
		return Marks{OpenerPortID: tracked.otherRouterID, Pin: tracked.getPin()}
	}
	return Marks{
		Flags:         tracked.getMarks(&quoted).Flags,
		OpenerService: geneve.Service{Protocol: quoted.Protocol, Port: quoted.DestinationPort},
		OpenerPortID:  tracked.peerPortID,
		Pin:           tracked.getPin(),
	}
}

// TrackInbound records a packet that is being delivered to the local port and that has its transport header.
func (t *Table) TrackInbound(now time.Duration, info *packet.Info, header *geneve.Header) {
	connection, isTracked := makeKey(info, sidePeer)
	if !isTracked {
		return
	}
	claim := readClaim(info, header, t.owner.PortID)
	tracked := t.findLive(now, connection)
	if tracked != nil && info.TCPFlags&packet.TCPRst != 0 {
		tracked.mayHaveEnded = true
	}
	if tracked == nil || tracked.hasNewPeer(header) {
		if info.TCPFlags&packet.TCPRst != 0 || info.IsEchoReply() {
			return
		}
		created := newEntry(now, connection)
		if tracked != nil {
			// The local port's last packets may have reached the new owner of the address.
			created.ends[sideLocal] = tracked.ends[sideLocal] & endSent
			created.localSentAt = tracked.localSentAt
		}
		tracked = t.insert(now, connection, created)
	} else if connection.isTCP() && !tracked.isInWindow(info) {
		tracked.peerSentAt = now
		t.leaveOccupiedNATPort(now, connection, tracked, info)
		return
	}
	previous := tracked.state
	if !isInitialSYN(info) {
		tracked.applyClaim(claim, func() bool { return t.hasObservedSilence(now, tracked) })
	}
	if tracked.flags&^previous.flags&flagYielded != 0 {
		tracked.openedAt = now
	}
	if tracked.mayBeRivalAnswer(info, header) {
		tracked.recordRivalAnswer(now, info, header.Source.PortID)
		t.commitChange(now, connection, tracked, previous)
		return
	}
	// An opener's port changes only with a packet that the rules permitted as that port's own.
	if tracked.getOpener() == sideLocal || !claim.isReply || claim.isOpeningDenied {
		tracked.peerPortID = header.Source.PortID
	}
	if tracked.peerPortID != previous.peerPortID || info.TCPFlags&packet.TCPSyn != 0 || tracked.version == 0 {
		tracked.version = header.Version
	}
	if tracked.backendVersion = 0; header.Balancing != 0 && header.Flags&geneve.FlagRouted == 0 {
		tracked.backendVersion = header.Version
	}
	tracked.otherRouterID, tracked.rivalPortID = 0, 0
	if claim.isReply && header.Flags&geneve.FlagReply != 0 && header.OpenerPortID != t.owner.PortID {
		tracked.otherRouterID = header.OpenerPortID
	}
	tracked.recordPacket(now, info, sidePeer)
	tracked.countQueries(connection, -1)
	tracked.recordForwarding(header)
	tracked.isBalanced = header.Balancing != 0
	tracked.mayBeRevoked = mayBeRevoked(header)
	t.commitChange(now, connection, tracked, previous)
}

// MeetsConditions reports whether the packet in data, which a gateway forwarded as conditional, may be delivered. The
// local port must have sent a packet of its connection, and the gateway must have found that opening allowed.
func (t *Table) MeetsConditions(now time.Duration, info *packet.Info, data []byte, header *geneve.Header) bool {
	tracked := t.findInbound(now, info, data, header)
	if tracked == nil || tracked.ends[sideLocal]&endSent == 0 || isInitialSYN(info) {
		return false
	}
	if tracked.flags&flagGuess != 0 && header.Flags&geneve.FlagUnlessGuess != 0 {
		return false
	}
	if header.Flags&geneve.ConditionalFlags == geneve.FlagUnlessGuess {
		return tracked.getOpener() == sideLocal && tracked.isPeer(header)
	}
	if tracked.getOpener() == sideLocal {
		return header.Flags&geneve.FlagIfDestinationOpened != 0 && (!mayBeRevoked(header) || !t.awaitsOpener(now, tracked, header.Service.Protocol))
	}
	return header.Flags&geneve.FlagIfPeerOpened != 0
}

// findInbound returns the entry of an inbound packet, which may be an ICMP error or a later fragment.
func (t *Table) findInbound(now time.Duration, info *packet.Info, data []byte, header *geneve.Header) *entry {
	var related packet.Info
	switch {
	case info.ParseQuote(data, &related):
		return t.findByPacket(now, &related, sideLocal)
	case info.HasTransportHeader():
		return t.findByPacket(now, info, sidePeer)
	}
	return t.findLive(now, makeFragmentKey(info, header))
}

func (t *Table) findByPacket(now time.Duration, info *packet.Info, sender side) *entry {
	connection, isTracked := makeKey(info, sender)
	if !isTracked {
		return nil
	}
	return t.findLive(now, connection)
}

func (t *Table) findLive(now time.Duration, connection key) *entry {
	tracked := t.entries.Find(connection)
	if tracked == nil || tracked.hasExpired(now, connection) {
		return nil
	}
	return tracked
}

// insert adds an entry or replaces the one with the same key. The caller must call commitChange.
func (t *Table) insert(now time.Duration, connection key, created entry) *entry {
	if replaced := t.entries.Find(connection); replaced != nil {
		t.release(connection, replaced)
	} else if t.entries.Len() >= t.limit {
		t.evictEntry(now)
	}
	t.evictor.addLoad(connection, created.state, 1)
	t.indexNATPort(now, connection, &created)
	t.indexTranslation(connection, created.translation, 1)
	return t.entries.Set(connection, created)
}

// commitChange accounts for a packet or a record that may have changed tracked from the previous state.
func (t *Table) commitChange(now time.Duration, connection key, tracked *entry, previous state) {
	if tracked.state == previous && tracked.activeAt-tracked.savedAt < saveInterval && tracked.savedAt != 0 {
		if tracked.slots.extension != 0 && tracked.sequences.needsSave() {
			base := encodeRecord(now, connection, tracked)
			t.saveExtension(now, &base, tracked)
		}
		return
	}
	t.evictor.addLoad(connection, previous, -1)
	t.evictor.addLoad(connection, tracked.state, 1)
	t.indexPin(connection, tracked.state)
	t.saveEntry(now, connection, tracked)
}

// release accounts for the removal of an entry.
func (t *Table) release(connection key, removed *entry) {
	t.evictor.addLoad(connection, removed.state, -1)
	t.unindexNATPort(connection, removed)
	t.indexTranslation(connection, removed.translation, -1)
	t.deleteSaved(removed.slots)
}

func (t *Table) removeAt(index int) {
	removed := &t.entries.Entries()[index]
	t.release(removed.Key, &removed.Value)
	t.entries.DeleteAt(index)
}

// removeMatching also releases the memory of a table that has shrunk.
func (t *Table) removeMatching(matches func(key, *entry) bool) {
	t.entries.DeleteFunc(func(connection key, tracked *entry) bool {
		isMatch := matches(connection, tracked)
		if isMatch {
			t.release(connection, tracked)
		}
		return isMatch
	})
}

// RemoveExpired frees entries that have been idle for longer than their timeout. It examines a bounded number of
// entries, and continues with the next ones in the next call.
func (t *Table) RemoveExpired(now time.Duration) {
	t.pins = nil
	if !t.IsOwedHandoff(now) {
		t.discardOwedHandoff()
	}
	if t.entries.Len() <= maxSweptEntries {
		t.removeMatching(func(connection key, tracked *entry) bool { return tracked.hasExpired(now, connection) })
		return
	}
	for range maxSweptEntries {
		t.sweepIndex %= t.entries.Len()
		if swept := &t.entries.Entries()[t.sweepIndex]; swept.Value.hasExpired(now, swept.Key) {
			t.removeAt(t.sweepIndex)
		} else {
			t.sweepIndex++
		}
	}
}

// Clear removes every entry, from the storage too.
func (t *Table) Clear() {
	t.discardOwedHandoff()
	for connection, tracked := range t.entries.All() {
		t.release(connection, tracked)
	}
	t.entries = densemap.Map[key, entry]{}
}
