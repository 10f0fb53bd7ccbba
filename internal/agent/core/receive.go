package core

import (
	"net/netip"
	"time"

	"fathom.example/fathom/internal/base/densemap"
	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// Control messages between hosts.
const (
	// controlDirectPath probes, confirms or rejects a direct path; the body is a pathMessage.
	controlDirectPath = geneve.ControlFirstHostType + iota
	// controlConnections hands conntrack records to a moved port's new host.
	controlConnections
)

// A host returns at most maxReturnsPerWindow packets of one tenant to the gateways in each returnWindow.
const (
	returnWindow        = 100 * time.Millisecond
	maxReturnsPerWindow = 32768
)

// ReceiveDatagram processes one UDP payload from source. A delivered packet refers to datagram's memory.
func (m *Machine) ReceiveDatagram(now Time, source netip.AddrPort, datagram []byte, output Output) {
	var header geneve.Header
	if reason := m.codec.Open(m.keyRing, &header, datagram); reason != packet.DropNone {
		m.dropOnHost(now, 0, reason)
		return
	}
	payload := datagram[geneve.HeaderLength:]
	switch header.Control {
	case geneve.ControlGatewayReply:
		m.gateways.recordReply(now, source)
		m.watchGateways()
	case controlDirectPath:
		m.receivePathMessage(now, source, &header, payload, output)
	default:
		if !m.dispatchPayload(now, source, &header, payload, output) {
			m.holdPayload(now, &header, payload)
		}
	}
}

// dispatchPayload handles a data packet or a connection handoff. It returns false, with no effect, if the payload is
// for a binding that the host has not learned yet or whose VM is about to attach.
func (m *Machine) dispatchPayload(now Time, source netip.AddrPort, header *geneve.Header, payload []byte, output Output) bool {
	switch {
	case header.Control == controlConnections:
		return m.receiveConnections(now, header, payload)
	case header.Control == geneve.ControlNone && header.Flags&geneve.FlagDecided != 0:
		return m.receiveFromGateway(now, header, payload, output)
	case header.Control == geneve.ControlNone && header.Flags&geneve.FlagDirect != 0:
		m.receiveDirect(now, source, header, payload, output)
	default:
		m.dropOnHost(now, header.TenantID, packet.DropMisdirected)
	}
	return true
}

// receiveFromGateway delivers a packet that a gateway decided at or above the host's applied version, or after the
// host returned it. It returns any other packet to a gateway, unless the binding may still arrive.
func (m *Machine) receiveFromGateway(now Time, header *geneve.Header, payload []byte, output Output) bool {
	p := m.findDestination(header)
	if p == nil {
		departureVersion, hasDeparted := m.findDepartureVersion(header)
		if hasDeparted {
			m.returnAfterDeparture(now, header, payload, departureVersion, output)
		}
		return hasDeparted
	}
	if header.Version < m.tenants.Find(p.TenantID).version.applied && header.Flags&geneve.FlagReturned == 0 {
		m.returnPacket(now, header, payload, output)
		return true
	}
	if !p.isAttached && now < p.learnedAt+holdTimeout {
		return false
	}
	var info packet.Info
	if info.Parse(payload) != nil {
		m.dropOnPort(now, p, packet.DropMalformed)
		return true
	}
	if rule := p.rules.findByAddress(info.Destination, info.Source); rule != nil {
		rule.receivedBytes += uint64(len(payload))
	}
	m.deliverPacket(now, p, header, &info, Delivery{payload, PathGateway}, output)
	return true
}

// receiveDirect delivers a packet that the host's own direct rule for both bindings permits, and returns any other.
func (m *Machine) receiveDirect(now Time, source netip.AddrPort, header *geneve.Header, payload []byte, output Output) {
	var info packet.Info
	if info.Parse(payload) != nil {
		m.dropOnHost(now, header.TenantID, packet.DropMalformed)
		return
	}
	var rule *directRule
	p := m.findDestination(header)
	if p != nil {
		rule = p.rules.findByAddress(info.Destination, info.Source)
	}
	isConfirmRequested := header.Flags&geneve.FlagConfirm != 0
	if rule.acceptsFrom(header.Source) && rule.inbound.Permits(getTraffic(header), p.ID) {
		rule.receivedBytes += uint64(len(payload))
		if isConfirmRequested {
			m.answerDirectPacket(source, header, &info, pathConfirm, output)
		}
		m.deliverPacket(now, p, header, &info, Delivery{payload, PathDirect}, output)
		return
	}
	if isConfirmRequested || now-m.lastRejectAt >= minRejectInterval {
		m.lastRejectAt = now
		m.answerDirectPacket(source, header, &info, pathReject, output)
	}
	if p == nil {
		if departureVersion, hasDeparted := m.findDepartureVersion(header); hasDeparted {
			m.returnAfterDeparture(now, header, payload, departureVersion, output)
			return
		}
	}
	m.returnPacket(now, header, payload, output)
}

func getTraffic(header *geneve.Header) policy.Traffic {
	return policy.Traffic{
		Service:      policy.Service(header.Service),
		Reply:        header.Flags&geneve.FlagReply != 0,
		OpenerPortID: header.OpenerPortID,
		Opening:      policy.Service(header.OpenerService),
	}
}

func (m *Machine) deliverPacket(now Time, p *port, header *geneve.Header, info *packet.Info, delivery Delivery, output Output) {
	if !p.isAttached {
		m.dropOnPort(now, p, packet.DropPortInactive)
		return
	}
	// A reply to a previous owner of the address was permitted in its own direction, so it opens a connection.
	isReply := header.Flags&geneve.FlagReply != 0 && header.OpenerPortID == p.ID
	if info.HasTransportHeader() && m.getConnections(now, p).TrackInbound(now, info, header.Source.PortID, isReply) {
		p.counters.events[counterConnectionEvictions]++
		m.report.addDrops(now, p.TenantID, packet.DropConnectionLimit, 1)
	}
	if delivery.Path == PathDirect {
		p.counters.events[counterDeliveredDirect]++
	} else {
		p.counters.events[counterDeliveredGateway]++
	}
	p.counters.events[counterDeliveredBytes] += uint64(len(delivery.Packet))
	output.DeliverPacket(p.ID, delivery)
}

// findDepartureVersion is for a destination binding that is not on the host. If the host knows that the binding ended
// after header.Version, it returns a version without that binding, or 0 for a deleted tenant.
func (m *Machine) findDepartureVersion(header *geneve.Header) (version uint64, hasDeparted bool) {
	if record := m.tombstones.Find(header.Destination); record != nil && (record.version == 0 || record.version > header.Version) {
		return record.version, true
	}
	if t := m.tenants.Find(header.TenantID); t != nil && t.sliceVersion > header.Version {
		return t.sliceVersion, true
	}
	return 0, false
}

func (m *Machine) returnAfterDeparture(now Time, header *geneve.Header, payload []byte, departureVersion uint64, output Output) {
	if departureVersion == 0 {
		m.dropOnHost(now, header.TenantID, packet.DropTenantDeleted)
		return
	}
	header.Version = departureVersion
	m.returnPacket(now, header, payload, output)
}

// returnPacket sends a packet that the host must not deliver to a gateway, to be decided again at the host's applied
// version or later.
func (m *Machine) returnPacket(now Time, header *geneve.Header, payload []byte, output Output) {
	if t := m.tenants.Find(header.TenantID); t != nil {
		header.Version = max(header.Version, t.version.applied)
	}
	header.Flags = header.Flags&(geneve.FlagReply|geneve.FlagRouted|geneve.FlagHeld) | geneve.FlagReturned
	if m.findDestination(header) == nil {
		// The binding may be on another host, whose version check FlagReturned must not bypass.
		header.Destination = geneve.Binding{}
	}
	var info packet.Info
	switch {
	case info.Parse(payload) != nil:
		m.dropOnHost(now, header.TenantID, packet.DropMalformed)
	case !header.AddHop():
		m.dropOnHost(now, header.TenantID, packet.DropHopLimit)
	case !m.returns.admit(now, header.TenantID):
		m.dropOnHost(now, header.TenantID, packet.DropReturnLimit)
	case !m.sendToGateway(now, header, payload, hashFlow(&info), output):
		m.dropOnHost(now, header.TenantID, packet.DropNoGateway)
	default:
		m.counters.events[counterReturned]++
	}
}

// returnLimiter counts each tenant's returned packets in the current window.
type returnLimiter struct {
	windowEnd Time
	counts    densemap.Map[uint64, int]
}

func (l *returnLimiter) admit(now Time, tenantID uint64) bool {
	if now >= l.windowEnd {
		l.windowEnd = now + returnWindow
		l.counts.DeleteFunc(func(uint64, *int) bool { return true })
	}
	return *l.counts.Set(tenantID, l.counts.Get(tenantID)+1) <= maxReturnsPerWindow
}
