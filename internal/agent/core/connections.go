package core

import (
	"net/netip"
	"slices"

	"fathom.example/fathom/internal/agent/conntrack"
	"fathom.example/fathom/internal/base/densemap"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// classification is what the firewall matches in an outbound packet, besides its addresses.
type classification struct {
	service geneve.Service
	conntrack.Marks
}

// controlLink sends control messages during one call of the Machine.
type controlLink struct {
	machine *Machine
	output  Output
}

func (l controlLink) send(destination netip.AddrPort, header geneve.Header, body []byte) {
	if l.machine.keyRing != nil {
		l.machine.sendDatagram(destination, &header, body, l.output)
	}
}

func (m *Machine) newConnectionTable(owner conntrack.Owner) *conntrack.Table {
	return conntrack.NewTable(owner, m.config.ConnectionLimit, m.config.ConnectionStorage)
}

func (m *Machine) getConnections(now Time, p *port) *conntrack.Table {
	if p.connections == nil {
		p.connections = m.newConnectionTable(conntrack.Owner{TenantID: p.TenantID, PortID: p.ID})
	}
	m.scheduleSweep(now)
	return p.connections
}

// trackOutbound records and classifies a packet of p that has its transport header.
func (m *Machine) trackOutbound(now Time, p *port, data []byte, info *packet.Info) classification {
	marks := m.getConnections(now, p).TrackOutbound(now, info, data)
	m.countEvictions(now, p)
	if !slices.Contains(p.Addresses, info.Source) {
		marks.MarkForwarded(info)
	}
	return classification{geneve.Service{Protocol: info.Protocol, Port: info.DestinationPort}, marks}
}

// trackInbound records a packet that is about to be delivered to p. It returns false if the packet is conditional and
// belongs to no connection that meets its conditions.
func (m *Machine) trackInbound(now Time, p *port, data []byte, info *packet.Info, header *geneve.Header) bool {
	connections := m.getConnections(now, p)
	if header.Flags&geneve.ConditionalFlags != 0 && !connections.MeetsConditions(now, info, data, header) {
		return false
	}
	if info.HasTransportHeader() {
		connections.TrackInbound(now, info, header)
		m.countEvictions(now, p)
	}
	return true
}

func (m *Machine) countEvictions(now Time, p *port) {
	if count := p.connections.TakeEvictionCount(); count != 0 {
		p.counters.events[counterConnectionEvictions] += count
		m.report.addDrops(now, p.TenantID, packet.DropConnectionLimit, count)
	}
}

// receiveConnections imports and acknowledges one chunk of a handoff. It returns false if the host has not learned
// the new binding yet.
func (m *Machine) receiveConnections(now Time, source netip.AddrPort, header *geneve.Header, records []byte, output Output) bool {
	p := m.findDestination(header)
	if p == nil {
		return false
	}
	if m.getConnections(now, p).ImportRecords(now, records) != nil {
		m.dropOnPort(now, p, packet.DropMalformed)
		return true
	}
	header.Control = controlConnectionsReceived
	m.sendDatagram(source, header, nil, output)
	return true
}

// restoreConnections loads the storage's connections. Those of a port that is not in the saved slice await a handoff.
func (m *Machine) restoreConnections(now Time) {
	var departed densemap.Map[conntrack.Owner, *conntrack.Table]
	for _, saved := range m.config.ConnectionStorage.List() {
		if p := m.ports.Get(saved.Owner.PortID); p != nil {
			m.getConnections(now, p).Restore(now, saved)
			continue
		}
		if departed.Get(saved.Owner) == nil {
			departed.Set(saved.Owner, m.newConnectionTable(saved.Owner))
		}
		departed.Get(saved.Owner).Restore(now, saved)
	}
	for _, entry := range departed.Entries() {
		m.handoffs.retain(now, entry.Value, 0)
	}
}
