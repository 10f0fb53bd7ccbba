package core

import (
	"net/netip"
	"slices"
	"time"

	"fathom.example/fathom/internal/agent/conntrack"
	"fathom.example/fathom/internal/base/densemap"
	"fathom.example/fathom/internal/network/geneve"
)

const (
	handoffRetention = conntrack.HandoffRetention
	// An incomplete handoff is repeated after a quarter of its age, within these bounds.
	minHandoffInterval = 20 * time.Millisecond
	maxHandoffInterval = time.Second
	// maxAwaitedQueryInterval finds a port that is bound again before its packets stop waiting for the handoff.
	maxAwaitedQueryInterval = handoffTimeout / 2
	// entriesPerChunk fills a datagram at the smallest MTU. The last chunk of a handoff is shorter than chunkLength.
	entriesPerChunk = 1280 / conntrack.EntryLength
	chunkLength     = entriesPerChunk * conntrack.EntryLength
	// handoffWindow is the number of chunks that are sent before an acknowledgement.
	handoffWindow = 32
)

// handoff holds the connections of a port that is not bound to the host. Its table does not change, so a chunk's
// index always names the same records.
type handoff struct {
	table *conntrack.Table
	// version is a tenant version at which the port had left, or 0 if that is unknown.
	version    uint64
	departedAt Time
	dueAt      Time
	queryCount int
	// isAwaited is true if the port's next host may hold packets for the handoff.
	isAwaited bool

	// target and targetAddress are zero while the port's binding is unknown.
	target        geneve.Binding
	targetAddress netip.AddrPort
	// relay is the gateway of the current repetition, or invalid for the direct path.
	relay netip.AddrPort
	// isAcknowledged is indexed by chunk.
	isAcknowledged []bool
	nextChunkIndex int
}

// handoffs keeps the connections of departed ports, and sends them to the ports' current hosts until those acknowledge
// them. It asks a gateway for that host, because a port can move again, or be bound long after it was unbound.
type handoffs struct {
	byPortID densemap.Map[uint64, *handoff]
	dueAt    Time
}

// retain takes the table of a port that has left the host at version or earlier.
func (s *handoffs) retain(now Time, table *conntrack.Table, version uint64, isAwaited bool) {
	added := &handoff{table: table, version: version, departedAt: now, dueAt: now + minHandoffInterval, isAwaited: isAwaited}
	s.byPortID.Set(table.Owner().PortID, added)
	s.dueAt = getEarlier(s.dueAt, added.dueAt)
}

// reclaim returns the retained table of a port that is bound to the host again, or nil.
func (s *handoffs) reclaim(owner conntrack.Owner) *conntrack.Table {
	retained := s.byPortID.Get(owner.PortID)
	if retained == nil || retained.table.Owner() != owner {
		s.discard(owner.PortID)
		return nil
	}
	s.byPortID.Delete(owner.PortID)
	retained.table.SaveEntries()
	return retained.table
}

// discard frees the retained table of a deleted port.
func (s *handoffs) discard(portID uint64) {
	if retained := s.byPortID.Get(portID); retained != nil {
		retained.table.Clear()
		s.byPortID.Delete(portID)
	}
}

// setTarget starts the transfer to the binding that the port has at version, unless it has already started.
func (s *handoffs) setTarget(now Time, target geneve.Binding, address netip.AddrPort, version uint64, link controlLink) {
	h := s.byPortID.Get(target.PortID)
	if h == nil || version < h.version || h.target == target && h.targetAddress == address {
		return
	}
	h.version = version
	h.target = target
	h.targetAddress = address
	h.isAcknowledged = make([]bool, h.table.Len()/entriesPerChunk+1)
	h.nextChunkIndex = 0
	h.sendChunks(now, handoffWindow, link)
}

// receivePortAnswer handles a gateway's geneve.ControlPortAnswer.
func (s *handoffs) receivePortAnswer(now Time, header *geneve.Header, body []byte, link controlLink) {
	if header.Destination.PortID == 0 {
		s.discard(header.Source.PortID)
		return
	}
	s.setTarget(now, header.Destination, geneve.DecodeLocation(body), header.Version, link)
}

// receiveAcknowledgement handles a controlConnectionsReceived message.
func (s *handoffs) receiveAcknowledgement(now Time, header *geneve.Header, link controlLink) {
	h := s.byPortID.Get(header.Destination.PortID)
	chunkIndex := header.Version
	if h == nil || h.target != header.Destination || chunkIndex >= uint64(len(h.isAcknowledged)) {
		return
	}
	if !h.isAcknowledged[chunkIndex] {
		h.isAcknowledged[chunkIndex] = true
		h.dueAt = max(h.dueAt, now+h.getInterval(now))
		h.sendChunks(now, 1, link)
		if h.nextChunkIndex == len(h.isAcknowledged) && h.isComplete() {
			h.table.MarkTransferred()
		}
	}
}

// poll repeats the incomplete handoffs that are due, and frees the tables whose retention has ended.
func (s *handoffs) poll(now Time, gateways []netip.AddrPort, link controlLink) {
	s.byPortID.DeleteFunc(func(_ uint64, retained **handoff) bool {
		h := *retained
		expiresAt := h.departedAt + handoffRetention
		switch {
		case now >= expiresAt:
			h.table.Clear()
			return true
		case h.isComplete():
			h.dueAt = expiresAt
		case now >= h.dueAt:
			h.dueAt = now + h.getInterval(now)
			h.queryGateway(gateways, link)
			h.alternateRoute(gateways)
			h.nextChunkIndex = 0
			h.sendChunks(now, handoffWindow, link)
		}
		s.dueAt = getEarlier(s.dueAt, max(h.dueAt, now+minHandoffInterval))
		return false
	})
}

func (h *handoff) isComplete() bool {
	return len(h.isAcknowledged) > 0 && !slices.Contains(h.isAcknowledged, false)
}

func (h *handoff) getInterval(now Time) time.Duration {
	interval := max((now-h.departedAt)/4, minHandoffInterval)
	if h.isAwaited && !h.targetAddress.IsValid() {
		return min(interval, maxAwaitedQueryInterval)
	}
	return min(interval, maxHandoffInterval)
}

// alternateRoute changes between the direct path and each gateway in turn, because any of them may have failed.
func (h *handoff) alternateRoute(gateways []netip.AddrPort) {
	h.relay = netip.AddrPort{}
	if h.queryCount%2 == 0 && len(gateways) > 0 {
		h.relay = gateways[(h.queryCount/2-1)%len(gateways)]
	}
}

// queryGateway asks the gateways in turn, so that a failed one only delays the answer.
func (h *handoff) queryGateway(gateways []netip.AddrPort, link controlLink) {
	if len(gateways) == 0 {
		return
	}
	owner := h.table.Owner()
	query := geneve.Header{
		Control: geneve.ControlPortQuery, TenantID: owner.TenantID, Version: h.version,
		Source: geneve.Binding{PortID: owner.PortID},
	}
	link.send(gateways[h.queryCount%len(gateways)], query, make([]byte, geneve.LocationLength))
	h.queryCount++
}

// sendChunks sends the next count chunks that are not acknowledged.
func (h *handoff) sendChunks(now Time, count int, link controlLink) {
	if !h.targetAddress.IsValid() {
		return
	}
	header := geneve.Header{
		Control: controlConnections, TenantID: h.table.Owner().TenantID, Destination: h.target, OpenerPortID: h.table.GetOwedMilliseconds(now),
	}
	for ; count > 0 && h.nextChunkIndex < len(h.isAcknowledged); h.nextChunkIndex++ {
		if h.isAcknowledged[h.nextChunkIndex] {
			continue
		}
		header.Version = uint64(h.nextChunkIndex)
		records := h.table.AppendRecords(nil, now, h.nextChunkIndex*entriesPerChunk, entriesPerChunk)
		handoffRoute{h.targetAddress, h.relay}.sendMessage(header, records, link)
		count--
	}
}
