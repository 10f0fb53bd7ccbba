package core

import (
	"math"
	"net/netip"
	"slices"
	"time"

	"fathom.example/fathom/internal/agent/conntrack"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// Limits of the records that wait for the address of their host. The next query of a flow replaces a discarded one.
const (
	maxRecoveringPeerCount = 1024
	maxRecoveredBytes      = 8 * chunkLength
	recoveryTimeout        = time.Second
)

// recoveryChunkIndex is that of no chunk of a handoff, so its acknowledgement is ignored.
const recoveryChunkIndex = math.MaxUint64

// maxHeldQueryCount is the length of a tenant's hold queue up to which it takes packets that are probably denied.
const maxHeldQueryCount = 256

// recoveredEntries are connection records for a peer port whose host has lost them.
type recoveredEntries struct {
	records   []byte
	expiresAt Time
}

// markUnknownOpener asks that the destination's host judge packetCount packets of p, if their entry may have been lost.
func (c *connectionTracker) markUnknownOpener(now Time, p *port, priority conntrack.QueryPriority, packetCount int, header *geneve.Header) {
	if priority != conntrack.NoQuery && c.mayHaveLostEntries(now, p, header.Service.Protocol) &&
		c.getConnections(now, p).AdmitQueries(now, priority, packetCount) {
		header.OpenerPortID = geneve.UnknownOpener
	}
}

// mayHaveLostEntries reports whether peers may have live entries of protocol that p lacks. For TCP the missing SYN
// shows that. Otherwise the port must have had an earlier host or agent, or a full table.
func (c *connectionTracker) mayHaveLostEntries(now Time, p *port, protocol uint8) bool {
	if protocol == packet.ProtocolTCP {
		return true
	}
	since := now - conntrack.GetFlowTimeout(protocol)
	hadEarlierTable := p.Generation > 1 || p.learnedAt <= c.restoredAt || p.BoundVersion <= c.tenants.Find(p.TenantID).minReportedVersion
	return hadEarlierTable && p.learnedAt > since || c.getConnections(now, p).HasEvictedSince(since)
}

// hasUnknownOpener reports whether a gateway forwarded the packet only because of geneve.UnknownOpener.
func hasUnknownOpener(header *geneve.Header) bool {
	return header.Flags&geneve.ConditionalFlags == geneve.FlagUnlessGuess
}

// rejectUnknownOpener sends such a packet to a gateway without the mark, which then counts the rule that drops it.
func (r *receiver) rejectUnknownOpener(now Time, header *geneve.Header, payload []byte, output Output) {
	header.Flags &^= geneve.VerdictFlags | geneve.FlagConfirm | geneve.FlagReturned
	header.Destination = geneve.Binding{PortID: header.Destination.PortID}
	if header.Balancing&geneve.Pinned == 0 { // Without the pin of an accepted packet, another backend could take it for a new flow.
		header.Destination.PortID = 0
	}
	header.OpenerPortID = 0
	r.resendUndecided(now, netip.AddrPort{}, header, payload, output)
}

// mayHoldPayload rejects such a packet, and returns false, if it could displace permitted ones from the hold queue.
func (r *receiver) mayHoldPayload(now Time, header *geneve.Header, payload []byte, output Output) bool {
	if !hasUnknownOpener(header) || len(r.holds.byTenant.Get(header.TenantID)) < maxHeldQueryCount {
		return true
	}
	r.rejectUnknownOpener(now, header, payload, output)
	return false
}

// judgeUnknownOpener rejects such a packet, and returns false, unless p has its connection.
func (r *receiver) judgeUnknownOpener(
	now Time, p *port, header *geneve.Header, info *packet.Info, payload []byte, output Output,
) bool {
	if !r.tracker.getConnections(now, p).MeetsConditions(now, info, payload, header) {
		r.rejectUnknownOpener(now, header, payload, output)
		return false
	}
	// The port's acknowledgement restores the entry of a TCP connection.
	if info.Protocol != packet.ProtocolTCP && info.HasTransportHeader() {
		r.recoverPeerEntry(now, header, conntrack.BuildResponderRecord(info, p.ID), hashFlow(info), output)
	}
	return true
}

// recoverPeerTranslation returns true if it has dropped a segment for p that lacks its translation, and is sending the entry to the
// segment's host. The sender's retransmission then has the right addresses, and a verdict for those.
func (r *receiver) recoverPeerTranslation(now Time, p *port, header *geneve.Header, info *packet.Info, output Output) bool {
	if !conntrack.MayLackTranslation(info, header) {
		return false
	}
	record, isFound := r.tracker.getConnections(now, p).BuildTranslationRecord(now, info, header.Source.PortID)
	if isFound {
		r.recoverPeerEntry(now, header, record, hashFlow(info), output)
		r.dropOnPort(now, p, packet.DropBackendMoved)
	}
	return isFound
}

// pinDeniedFlow is for an undecided packet from a gateway. One in the form of a refusal asks whether a backend whose rules deny it has
// its flow. The pin makes the gateway drop it, instead of opening a new flow at another backend.
func (r *receiver) pinDeniedFlow(now Time, header *geneve.Header, info *packet.Info, payload []byte) {
	p := r.ports.Get(header.GetRefusingPortID())
	if p != nil && p.TenantID == header.TenantID && header.AsksForFlow() && r.admitToBackend(now, p, header, info, payload) == admissionAccept {
		header.Balancing = geneve.Balanced | geneve.Pinned
	}
}

// recoverPeerEntry keeps record for the source port of header, and asks a gateway for that port's host.
func (r *receiver) recoverPeerEntry(now Time, header *geneve.Header, record conntrack.Record, flowHash uint32, output Output) {
	byPeer := &r.tracker.recoveredEntries
	pending := byPeer.Find(header.Source)
	if pending == nil || now >= pending.expiresAt {
		if byPeer.Len() >= maxRecoveringPeerCount {
			byPeer.DeleteAt(int(flowHash % maxRecoveringPeerCount))
		}
		pending = byPeer.Set(header.Source, recoveredEntries{expiresAt: now + recoveryTimeout})
	}
	if len(pending.records) >= maxRecoveredBytes {
		return
	}
	pending.records = append(pending.records, record[:]...)
	query := geneve.Header{Control: geneve.ControlPortQuery, TenantID: header.TenantID, Version: header.Version, Source: header.Source}
	if gateways := &r.selector.gateways; len(gateways.active) > 0 {
		r.sendDatagram(gateways.selectGateway(flowHash).address, &query, make([]byte, geneve.LocationLength), output)
	}
}

// sendRecoveredEntries handles a gateway's geneve.ControlPortAnswer.
func (c *connectionTracker) sendRecoveredEntries(now Time, answer *geneve.Header, body []byte, output Output) {
	pending := c.recoveredEntries.Get(answer.Source)
	c.recoveredEntries.Delete(answer.Source)
	host := geneve.DecodeLocation(body)
	if now >= pending.expiresAt || answer.Destination != answer.Source || !host.IsValid() {
		return
	}
	header := geneve.Header{Control: controlConnections, TenantID: answer.TenantID, Destination: answer.Source, Version: recoveryChunkIndex}
	for chunk := range slices.Chunk(pending.records, chunkLength) {
		c.sendDatagram(host, &header, chunk, output)
	}
}
