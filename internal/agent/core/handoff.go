package core

import (
	"net/netip"
	"slices"

	"fathom.example/fathom/internal/agent/conntrack"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

const handoffPayloadLength = geneve.TenantMTU / conntrack.RecordLength * conntrack.RecordLength

// handOffConnections sends the connections of p to the host of its new binding. Nothing is retransmitted: a lost
// entry is recreated by the opener's next packet.
func (m *Machine) handOffConnections(now Time, p *port, newHost netip.AddrPort, newGeneration uint32, output Output) {
	if p.connections == nil || m.keyRing == nil {
		return
	}
	header := geneve.Header{
		Control:     controlConnections,
		TenantID:    p.TenantID,
		Source:      p.getBinding(),
		Destination: makeBinding(p.ID, newGeneration),
	}
	for records := range slices.Chunk(p.connections.AppendRecords(nil, now), handoffPayloadLength) {
		m.sendDatagram(newHost, &header, records, output)
	}
}

// receiveConnections imports a handoff. It returns false if the host has not learned the new binding yet.
func (m *Machine) receiveConnections(now Time, header *geneve.Header, records []byte) bool {
	p := m.findDestination(header)
	if p != nil && m.getConnections(now, p).ImportRecords(now, records) != nil {
		m.dropOnPort(now, p, packet.DropMalformed)
	}
	return p != nil
}
