package conntrack

import (
	"math"
	"net/netip"
	"time"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

const (
	// minReusableIdleTime is the idle time after which a full block takes the port of an open connection. It exceeds
	// the usual interval of keepalives (RFC 5382, REQ-5).
	minReusableIdleTime = 2*time.Hour + 4*time.Minute
	// A guest repeats a SYN after synTimeout, and a resolver its query after answerTimeout. Each repetition can get a new port.
	synTimeout    = time.Second
	answerTimeout = 5 * time.Second
	// handoffTime is how long after a moved port's arrival, or a chunk of its handoff, further entries may be in transit.
	handoffTime = 10 * time.Second
	// A search examines up to maxProbeCount ports. For searchPause after one has failed, it examines minProbeCount, so a
	// guest with a full block cannot occupy its host.
	maxProbeCount = 1024
	minProbeCount = 16
	searchPause   = time.Millisecond
	// A search ends after acceptedSampleSize ports if one has rankAccepted, and after closedSampleSize if one is closed or abandoned. A
	// client with many short connections to one server always has a full block.
	acceptedSampleSize = 32
	closedSampleSize   = 128
	// maxNATConflictCount bounds the retransmissions that a connection spends on occupied ports. After a move from a dead host, a
	// server may have stale connections at all of them, which only the guest's RST ends.
	maxNATConflictCount = 3
	dnsPort             = 53
)

// Block is the range of a port's NAT port numbers. PortCount is a power of two.
type Block struct{ FirstPort, PortCount uint16 }

func (b Block) contains(port uint16) bool { return port-b.FirstPort < b.PortCount }

// natKey identifies a connection as the outside sees it, so each destination can use the whole block.
type natKey struct {
	remoteAddress [4]byte
	// remotePort is 0 for echo.
	remotePort, natPort, protocol uint16
}

func makeNATKey(connection key, natPort uint16) natKey {
	mapped := natKey{[4]byte(connection.remoteAddress[12:]), connection.remotePort, natPort, connection.protocol}
	if connection.isEcho() {
		mapped.remotePort = 0
	}
	return mapped
}

// natMapping is the connection that has a natKey. Its timestamp is not saved, and so unknown after a restart or a move.
type natMapping struct {
	connection key
	// isReused is true if the port's previous connection at the server is known to have ended.
	isReused  bool
	timestamp synTimestamp
}

// natIndex has each entry with a NAT port.
type natIndex struct {
	connections map[natKey]natMapping
	// pausedUntil ends the searchPause.
	pausedUntil time.Duration
	// hasRestoredPort is set if a NAT port is from before the agent's restart, which has reset Table.ObservedSince.
	hasRestoredPort bool
}

// GetNATPort returns the NAT port in block for the outbound IPv4 packet in data, which TrackOutbound has recorded, or 0.
// With mayAllocate, a connection that the local port has opened gets one if it has none.
func (t *Table) GetNATPort(now time.Duration, info *packet.Info, data []byte, block Block, mayAllocate bool) uint16 {
	connection, isTracked := makeKey(info, sideLocal)
	if quoted := (packet.Info{}); !isTracked && info.ParseQuote(data, &quoted) {
		connection, isTracked = makeKey(&quoted, sidePeer)
		mayAllocate = false
	}
	tracked := t.findLive(now, connection)
	// A new connection must not inherit the NAT from an earlier one with its ports.
	if tracked != nil && info.TCPFlags&packet.TCPSyn != 0 && (tracked.getOpener() == sidePeer && isSYNACK(info) || isInitialSYN(info) && !mayAllocate) {
		t.setNATPort(now, connection, tracked, 0)
	}
	switch {
	case !isTracked || tracked == nil:
		return 0
	case block.contains(tracked.natPort):
		return tracked.natPort
	case !mayAllocate || tracked.getOpener() != sideLocal && !tracked.mayHaveLeftRouter(connection) || !canOpenConnection(info):
		return 0
	case connection.isTCP() && (isInitialSYN(info) || !t.mayGetEntries(now)),
		info.Protocol == packet.ProtocolUDP, connection.isEcho():
		first := readOpening(info, data)
		port, isReused := t.findFreePort(now, connection, block, first, tracked.formerNATPort)
		t.setNATPort(now, connection, tracked, port)
		if port != 0 && (isReused || first.timestamp.isKnown) {
			t.nat.connections[makeNATKey(connection, port)] = natMapping{connection, isReused, first.timestamp}
		}
		return port
	}
	return 0
}

// IsOpenedThroughNAT reports whether the local port has opened the connection of the inbound packet in data through a NAT.
func (t *Table) IsOpenedThroughNAT(now time.Duration, info *packet.Info, data []byte, header *geneve.Header) bool {
	if t.nat == nil {
		return false
	}
	tracked := t.findInbound(now, info, data, header)
	return tracked != nil && tracked.getOpener() == sideLocal && tracked.natPort != 0
}

// ReleaseNATPort is for an outbound packet without a NAT port. Any that its entry has is of a former block.
func (t *Table) ReleaseNATPort(now time.Duration, info *packet.Info) {
	if t.nat == nil {
		return
	}
	connection, isTracked := makeKey(info, sideLocal)
	if tracked := t.findLive(now, connection); isTracked && tracked != nil {
		t.setNATPort(now, connection, tracked, 0)
	}
}

// mayGetEntries reports whether a segment without an entry may belong to a connection in transit. A new NAT port would make the
// server reset that.
func (t *Table) mayGetEntries(now time.Duration) bool {
	return t.AwaitsFirstChunk || !t.IsFirstBinding && now-max(t.ObservedSince, t.LastChunkAt) < handoffTime
}

// mayHaveLeftRouter reports whether a peer has opened a UDP flow through a router, which the NAT may have replaced since. Only
// a gateway knows that, so the flow gets a NAT port in any case, and keeps its opener until an answer uses that port.
func (s state) mayHaveLeftRouter(connection key) bool {
	return uint8(connection.protocol) == packet.ProtocolUDP && s.flags&flagPeerForwards != 0
}

// TakeOverOpening makes the local port the opener of the UDP flow of an outbound packet that TrackOutbound has recorded.
func (t *Table) TakeOverOpening(now time.Duration, info *packet.Info) {
	connection, _ := makeKey(info, sideLocal)
	if tracked := t.findLive(now, connection); tracked != nil {
		t.restartAsOpener(now, connection, tracked)
	}
}

func (t *Table) restartAsOpener(now time.Duration, connection key, tracked *entry) {
	previous := tracked.state
	tracked.state = state{}
	tracked.ends[sideLocal] = endSent
	t.commitChange(now, connection, tracked, previous)
}

// findFreePort returns the first free port of the connection's sequence, and continues after formerPort unless that is 0. Otherwise it
// takes the port of a closed connection, or else of one that may be abandoned or has been idle for minReusableIdleTime: the one of the highest
// reuseRank, and then the oldest, that it has examined. Otherwise it returns 0. isReused is true if an answered connection had the port.
//
// The sequence depends only on the connection, so a host that has lost the entry selects the same port, unless that was a later one.
func (t *Table) findFreePort(
	now time.Duration, connection key, block Block, first opening, formerPort uint16,
) (port uint16, isReused bool) {
	index, digest := t.getNATIndex(), connection.computeDigest()
	// An odd stride visits each offset once.
	offset, stride := uint16(digest>>48), uint16(digest>>32)|1
	if formerPort != 0 {
		offset = formerPort - block.FirstPort
	}
	probeCount := maxProbeCount
	if now < index.pausedUntil {
		probeCount = minProbeCount
	}
	var victim *entry
	var victimKey key
	victimRank := rankInUse
	for probeIndex := range min(probeCount, int(block.PortCount)) {
		if victimRank == rankAccepted && probeIndex >= acceptedSampleSize || victimRank >= rankAbandoned && probeIndex >= closedSampleSize {
			break
		}
		offset += stride
		port = block.FirstPort + offset%block.PortCount
		mapping, isUsed := index.connections[makeNATKey(connection, port)]
		user := t.entries.Find(mapping.connection)
		if !isUsed || user.hasExpired(now, mapping.connection) {
			return port, false
		}
		rank := rankInUse
		if user.isClosed() || user.isAnsweredQuery(mapping.connection) {
			rank = first.rankClosedConnection(user, mapping.timestamp)
		} else if user.mayBeAbandoned(now, mapping.connection) {
			rank = rankAbandoned
		} else if now-user.activeAt >= minReusableIdleTime {
			rank = rankIdle
		}
		if rank > victimRank || rank == victimRank && victim != nil && user.activeAt < victim.activeAt {
			victim, victimKey, victimRank = user, mapping.connection, rank
		}
	}
	if victim == nil {
		if probeCount == maxProbeCount {
			index.pausedUntil = now + searchPause
		}
		return 0, false
	}
	port = victim.natPort
	t.setNATPort(now, victimKey, victim, 0)
	return port, !victim.isUnanswered()
}

// leaveOccupiedNATPort is for a segment of the server outside the window. Before any other answer, that shows that the server has another
// connection at the NAT port, whose entry may be in transit or lost. The guest's next segment gets another port, and the RST with which it
// answers this one gets none, so it does not end that connection.
func (t *Table) leaveOccupiedNATPort(now time.Duration, connection key, tracked *entry, info *packet.Info) {
	if tracked.natPort == 0 || !tracked.isUnanswered() || info.TCPFlags&packet.TCPRst != 0 || tracked.natConflictCount >= maxNATConflictCount ||
		!t.AwaitsFirstChunk && tracked.flags&flagGuess == 0 || t.nat.connections[makeNATKey(connection, tracked.natPort)].isReused {
		return
	}
	tracked.formerNATPort = tracked.natPort
	tracked.natConflictCount++
	t.setNATPort(now, connection, tracked, 0)
}

// mayBeAbandoned reports whether the guest has probably given up a connection without a segment that shows it. The host does not
// know the rules, so an attempt that they deny is one without an answer.
func (e *entry) mayBeAbandoned(now time.Duration, connection key) bool {
	idleTime := now - e.activeAt
	switch {
	case !connection.isTCP():
		return (e.isUnanswered() || connection.isDNSFlow()) && idleTime >= answerTimeout
	case e.isUnanswered() || e.flags&flagReset != 0 && !e.sequences.hasAcknowledged[sideLocal]:
		return idleTime >= synTimeout
	}
	return (e.ends[sideLocal]&endFinished != 0 || e.flags&flagReset != 0) && idleTime >= abandonedTCPTimeout
}

func (k key) isDNSFlow() bool {
	return uint8(k.protocol) == packet.ProtocolUDP && k.remotePort == dnsPort
}

// isAnsweredQuery reports whether the entry is of DNS queries that all have an answer. A resolver uses each source
// port once, so with udpTimeout alone a block of 1,024 ports would allow 8 queries per second.
func (e *entry) isAnsweredQuery(connection key) bool {
	return connection.isDNSFlow() && e.pendingQueryCount == 0 && e.haveBothEnds(endSent)
}

// countQueries adds delta to the pending queries of a DNS flow. The caller must call commitChange.
func (e *entry) countQueries(connection key, delta int) {
	if connection.isDNSFlow() {
		previousCount := e.pendingQueryCount
		e.pendingQueryCount = uint8(min(max(int(previousCount)+delta, 0), math.MaxUint8))
		if e.natPort != 0 && (previousCount == 0) != (e.pendingQueryCount == 0) {
			e.savedAt = 0
		}
	}
}

// AddQueries is for count further packets in the run of an outbound one that TrackOutbound has recorded.
func (t *Table) AddQueries(now time.Duration, info *packet.Info, count int) {
	if connection, _ := makeKey(info, sideLocal); connection.isDNSFlow() {
		if tracked := t.findLive(now, connection); tracked != nil {
			tracked.countQueries(connection, count)
		}
	}
}

func (t *Table) getNATIndex() *natIndex {
	if t.nat == nil {
		t.nat = &natIndex{connections: map[natKey]natMapping{}}
	}
	return t.nat
}

// setNATPort replaces and saves the NAT port of an entry of the table.
func (t *Table) setNATPort(now time.Duration, connection key, tracked *entry, port uint16) {
	if tracked.natPort == port {
		return
	}
	t.unindexNATPort(connection, tracked)
	tracked.natPort = port
	t.indexNATPort(now, connection, tracked)
	tracked.savedAt = 0
	t.commitChange(now, connection, tracked, tracked.state)
}

// indexNATPort takes the port from any other entry, which has expired or was made while this one was in transit.
func (t *Table) indexNATPort(now time.Duration, connection key, tracked *entry) {
	if tracked.natPort == 0 {
		return
	}
	connections, mapped := t.getNATIndex().connections, makeNATKey(connection, tracked.natPort)
	if other, isUsed := connections[mapped]; isUsed {
		t.setNATPort(now, other.connection, t.entries.Find(other.connection), 0)
	}
	connections[mapped] = natMapping{connection: connection}
}

func (t *Table) unindexNATPort(connection key, tracked *entry) {
	if tracked.natPort != 0 {
		delete(t.nat.connections, makeNATKey(connection, tracked.natPort))
	}
}

// FindPrivatePort returns the local port number, or the echo identifier, of the connection to remote that has natPort.
// The port of remote is 0 for echo. A packet for that port shows that the local port has opened the connection through the NAT.
func (t *Table) FindPrivatePort(now time.Duration, protocol uint8, remote netip.AddrPort, natPort uint16) (port uint16, found bool) {
	if t.nat == nil {
		return 0, false
	}
	mapping, found := t.nat.connections[natKey{remote.Addr().As4(), remote.Port(), natPort, uint16(protocol)}]
	connection := mapping.connection
	tracked := t.findLive(now, connection)
	if !found || tracked == nil {
		return 0, false
	}
	if tracked.getOpener() == sidePeer && tracked.mayHaveLeftRouter(connection) {
		t.restartAsOpener(now, connection, tracked)
	}
	if connection.isEcho() {
		return connection.remotePort, true
	}
	return connection.localPort, true
}
