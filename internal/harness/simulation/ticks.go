package simulation

import (
	"encoding/binary"
	"maps"
	"net/netip"
	"slices"
	"time"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/agent/core"
	frontendcore "fathom.example/fathom/internal/frontend/core"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/session/sessiontick"
)

// drawTickKey returns the key of a new session, or nil for one without ticks, as when a frontend sends none.
func (h *host) drawTickKey() []byte {
	if h.drawChance(0.2) && h.slowLink == nil {
		return nil
	}
	return binary.BigEndian.AppendUint64(make([]byte, sessiontick.KeyLength-8), h.random.Uint64())
}

// SendSessionDatagram implements core.Output.
func (h *host) SendSessionDatagram(destination netip.AddrPort, datagram []byte) {
	if h.now >= h.cutOffUntil {
		h.sendSessionDatagram(h.address, destination, datagram)
	}
}

// sendSessionDatagram delivers a datagram once as a rule, but sometimes never, twice or late, as a relay may do too. It
// often overtakes the updates on a connection.
func (s *simulation) sendSessionDatagram(source, destination netip.AddrPort, data []byte) {
	datagram := packet.Datagram{Data: slices.Clone(data), Source: source}
	deliver := func() { s.deliverSessionDatagram(destination, datagram) }
	if s.slowLink != nil {
		s.scheduleAfter(s.slowLink.routeDatagram(source, destination, data), deliver)
		return
	}
	if s.drawChance(0.9) {
		s.scheduleAfter(s.drawDuration(5*time.Millisecond), deliver)
	}
	if s.drawChance(0.1) {
		s.scheduleAfter(s.drawDuration(time.Second), deliver)
	}
}

func (s *simulation) deliverSessionDatagram(destination netip.AddrPort, datagram packet.Datagram) {
	acceptsReceipts := func(loop *frontendcore.Loop) bool { return loop.HandleDatagram(s.now, datagram.Data) }
	for _, f := range s.frontends {
		if f.address == destination && f.isRunning() && slices.ContainsFunc(f.core.ListLoops(), acceptsReceipts) {
			s.statistics["receipt_datagrams"]++
			f.poll()
		}
	}
	// A faulty relay may pass a member's tick to any host.
	kind, _ := sessiontick.GetKind(datagram.Data)
	for _, h := range s.hosts {
		if kind == sessiontick.KindHint {
			h.receiveHint(datagram)
			continue
		}
		if h.address != destination && kind != sessiontick.KindTick || h.connection == nil || s.now < h.cutOffUntil {
			continue
		}
		var tick sessiontick.Tick
		if h.machine.ReceiveSessionDatagram(s.now, datagram, &tick, h) && len(tick.Versions) > 0 {
			s.tracef("%s applies a tick from %s: %v", h.name, datagram.Source, tick.Part)
			if datagram.Source.Addr() != s.frontends[0].address.Addr() {
				s.statistics["relayed_ticks"]++
			}
		}
		h.finishStep()
	}
}

// verifySettlement requires that every claim of a publication is true.
func (f *frontend) verifySettlement(settlement *queryv1.Settlement) {
	for _, hostID := range settlement.CoveredHostIds {
		f.coveredHosts[hostID] = true
	}
	for _, claims := range settlement.Others {
		for _, other := range claims.Hosts {
			delete(f.coveredHosts, other.HostId)
			f.verifyClaim(other.HostId, claims.Claim, other.Exceptions)
		}
	}
	for _, h := range f.hosts {
		if f.coveredHosts[h.id] {
			f.verifyClaim(h.id, settlement.Shared, nil)
		}
	}
}

// verifyClaim judges the tenants that have been on the host, or off it, ever since the claim's positions.
func (s *simulation) verifyClaim(hostID uint64, claim *queryv1.Claim, exceptions []uint64) {
	if claim == nil {
		return
	}
	h := s.hosts[slices.IndexFunc(s.hosts, func(candidate *host) bool { return candidate.id == hostID })]
	for _, tenantID := range slices.Sorted(maps.Keys(s.oracle.tenants)) {
		versions := s.oracle.tenants[tenantID]
		claimed := len(versions) - 1
		for versions[claimed].logIndex > claim.Indexes[model.ShardOfID(tenantID)] {
			claimed--
		}
		hasPort := func(version *tenantVersion) bool {
			return version.findPort(func(port *referencePort) bool { return port.HostId == hostID }) != nil
		}
		expected := uint64(claimed)
		for pair := range slices.Chunk(exceptions, 2) {
			if pair[0] == tenantID {
				expected = pair[1]
			}
		}
		s.statistics["claims"]++
		reported := s.oracle.highestReports[hostTenant{hostID, tenantID}]
		lacksPort := func(version *tenantVersion) bool { return !hasPort(version) }
		if reported < expected && !slices.ContainsFunc(versions[claimed:], lacksPort) {
			s.recordViolation("waits", "%s is claimed to have version %d of tenant %d, but has reported %d", h.name,
				expected, tenantID, reported)
		}
		if reported > 0 && !slices.ContainsFunc(versions[claimed:], hasPort) && h.holdsTenant(tenantID) {
			s.recordViolation("waits", "%s is claimed to have left tenant %d by version %d, but holds it", h.name,
				tenantID, claimed)
		}
	}
}

// holdsTenant is false for a host that is stopped or may have lost its disk.
func (h *host) holdsTenant(tenantID uint64) bool {
	return h.isRunning() && h.connectionsLostAt == 0 &&
		slices.ContainsFunc(h.machine.ListPorts(), func(port *core.Port) bool { return port.TenantID == tenantID })
}
