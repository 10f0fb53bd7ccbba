package core

import (
	"net/netip"

	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// Control messages between hosts.
const (
	// controlDirectPath probes, confirms or rejects a direct path; the body is a pathMessage.
	controlDirectPath = geneve.ControlFirstHostType + iota
	// controlConnections hands conntrack records to a moved port's new host. Version is the index of the chunk.
	controlConnections
	// controlConnectionsReceived acknowledges a controlConnections message, whose header it repeats.
	controlConnectionsReceived
)

// deliveredPacket describes the last packet that was delivered.
type deliveredPacket struct {
	port *port
	path Path
	// rule is the direct rule that metered the packet, or nil.
	rule *directRule
}

// ReceiveDatagram authenticates and processes one UDP payload. A delivered packet refers to the memory of datagram.
func (m *Machine) ReceiveDatagram(now Time, datagram packet.Datagram, output Output) {
	if reason := m.codec.Authenticate(m.keyRing, datagram.Data); reason != packet.DropNone {
		m.dropOnHost(now, 0, reason)
		return
	}
	m.ReceiveAuthenticated(now, []packet.Datagram{datagram}, output)
}

// ReceiveAuthenticated is ReceiveDatagram for datagrams that the driver has authenticated with GetKeyRing. It decides
// once for each run of packets.
func (m *Machine) ReceiveAuthenticated(now Time, datagrams []packet.Datagram, output Output) {
	var header geneve.Header
	for len(datagrams) > 0 {
		_ = header.Decode(datagrams[0].Data) // Authentication includes its checks.
		m.lastDelivered = deliveredPacket{}
		m.processDatagram(now, header, datagrams[0], output)
		count := 1
		// Each returned packet has a token of its own to redeem.
		if len(datagrams) > 1 && m.lastDelivered.port != nil && header.Flags&geneve.FlagReturned == 0 {
			count = m.deliverRestOfRun(now, &header, datagrams, output)
		}
		datagrams = datagrams[count:]
	}
}

// deliverRestOfRun delivers the packets that continue the run of the first datagram, which has just been delivered.
// It returns the length of the run.
func (m *Machine) deliverRestOfRun(now Time, header *geneve.Header, datagrams []packet.Datagram, output Output) int {
	p := m.lastDelivered.port
	first := &datagrams[0]
	var info packet.Info
	if info.Parse(first.Data[geneve.HeaderLength:]) != nil || !info.StartsRun() {
		return 1
	}
	delivery := Delivery{Path: m.lastDelivered.path, HasValidChecksum: header.Flags&geneve.FlagChecksummed != 0}
	count := 1
	byteCount := 0
	for ; count < len(datagrams); count++ {
		next := &datagrams[count]
		if next.ECN != first.ECN || !geneve.HaveEqualFields(first.Data, next.Data) {
			break
		}
		payload := next.Data[geneve.HeaderLength:]
		if !packet.DecapsulateECN(payload, next.ECN) || !info.ContinuesRun(first.Data[geneve.HeaderLength:], payload) {
			break
		}
		delivery.Packet = payload
		byteCount += len(payload)
		output.DeliverPacket(p.ID, delivery)
	}
	if count == 1 {
		return 1
	}
	lastInfo := describeLastPacket(&info, delivery.Packet)
	m.trackInbound(now, p, delivery.Packet, &lastInfo, header)
	p.counters.addDeliveries(delivery.Path, count-1, byteCount)
	if rule := m.lastDelivered.rule; rule != nil {
		rule.receivedBytes += uint64(byteCount)
	}
	return count
}

func (m *Machine) processDatagram(now Time, header geneve.Header, datagram packet.Datagram, output Output) {
	payload := datagram.Data[geneve.HeaderLength:]
	source := header.GetReplyAddress(datagram.Source)
	if header.Flags&geneve.FlagConfirm != 0 {
		m.answerGateway(source, &header, output)
	}
	if header.Control == geneve.ControlNone && !packet.DecapsulateECN(payload, datagram.ECN) {
		m.dropOnHost(now, header.TenantID, packet.DropCongestionMark)
		return
	}
	switch header.Control {
	case geneve.ControlGatewayReply:
		m.receiveGatewayReply(now, source, &header)
	case geneve.ControlRelay:
		m.receiveRelayedMessage(now, &header, payload, output)
	case controlDirectPath:
		m.receivePathMessage(now, source, &header, payload, output)
	case geneve.ControlPortAnswer:
		m.handoffs.receivePortAnswer(now, &header, payload, controlLink{m, output})
	case controlConnectionsReceived:
		m.handoffs.receiveAcknowledgement(now, &header, controlLink{m, output})
	default:
		if !m.dispatchPayload(now, source, &header, payload, output) {
			m.holdPayload(now, source, &header, payload)
		}
	}
}

// dispatchPayload handles a data packet or a connection handoff. It returns false, with no effect, if the payload is
// for a binding that the host has not learned yet or whose VM is about to attach.
func (m *Machine) dispatchPayload(now Time, source netip.AddrPort, header *geneve.Header, payload []byte, output Output) bool {
	switch {
	case header.Control == controlConnections:
		return m.receiveConnections(now, source, header, payload, output)
	case header.Control == geneve.ControlNone && header.Flags&(geneve.FlagDecided|geneve.ConditionalFlags) != 0:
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
	if !p.isAttached && now < p.learnedAt+holdTimeout {
		return false
	}
	wasReturned := m.returns.redeem(now, header)
	if header.Version < m.tenants.Find(p.TenantID).version.applied && !wasReturned {
		m.returnPacket(now, header, payload, output)
		return true
	}
	var info packet.Info
	if info.Parse(payload) != nil {
		m.dropOnPort(now, p, packet.DropMalformed)
		return true
	}
	if rule := p.rules.findByAddress(info.Destination, info.Source); rule != nil {
		rule.receivedBytes += uint64(len(payload))
		m.lastDelivered.rule = rule
	}
	m.deliverPacket(now, p, header, &info, Delivery{Packet: payload, Path: PathGateway}, output)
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
	traffic := policy.ReadTraffic(header)
	// The permissions of the two hosts differ while a change is on its way to one, which is no reason to end the path.
	isPathAccepted := rule.acceptsFrom(header.Source)
	if isPathAccepted && isConfirmRequested {
		m.answerDirectPacket(source, header, &info, pathConfirm, output)
	}
	if isPathAccepted && m.checkCoverage(now, rule, traffic) && rule.inbound.Permits(traffic, p.ID) {
		if rule.inbound.DeniesOpening(traffic) {
			header.Flags |= geneve.FlagOpeningDenied
		}
		rule.receivedBytes += uint64(len(payload))
		m.lastDelivered.rule = rule
		m.deliverPacket(now, p, header, &info, Delivery{Packet: payload, Path: PathDirect}, output)
		return
	}
	if !isPathAccepted && (isConfirmRequested || now-m.lastRejectAt >= minRejectInterval) {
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

func (m *Machine) deliverPacket(now Time, p *port, header *geneve.Header, info *packet.Info, delivery Delivery, output Output) {
	if !p.isAttached {
		m.dropOnPort(now, p, packet.DropPortInactive)
		return
	}
	if !m.trackInbound(now, p, delivery.Packet, info, header) {
		m.dropOnPort(now, p, packet.DropFirewall)
		return
	}
	p.counters.addDeliveries(delivery.Path, 1, len(delivery.Packet))
	m.lastDelivered.port = p
	m.lastDelivered.path = delivery.Path
	delivery.HasValidChecksum = header.Flags&geneve.FlagChecksummed != 0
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
	header.Flags = header.Flags&^(geneve.VerdictFlags|geneve.FlagDirect|geneve.FlagConfirm) | geneve.FlagReturned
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
	case !m.returns.admit(now, header):
		m.dropOnHost(now, header.TenantID, packet.DropReturnLimit)
	case !m.sendToGateway(now, header, [][]byte{payload}, hashFlow(&info), output):
		m.dropOnHost(now, header.TenantID, packet.DropNoGateway)
	default:
		m.counters.events[counterReturned]++
	}
}
