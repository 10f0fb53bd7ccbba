package core

import (
	"net/netip"

	"fathom.example/fathom/internal/network/geneve"
)

// handoffRoute is the path of a handoff's messages to the other host.
type handoffRoute struct {
	host netip.AddrPort
	// gateway is invalid for the direct path.
	gateway netip.AddrPort
}

// sendMessage sends a control message. Through a gateway it is a ControlRelay message, whose content is pathHandoff,
// the control type (1 byte each) and body.
func (r handoffRoute) sendMessage(header geneve.Header, body []byte, link controlLink) {
	if !r.gateway.IsValid() {
		link.send(r.host, header, body)
		return
	}
	prefix := append(geneve.AppendRelayAddress(nil, r.host), byte(pathHandoff), byte(header.Control))
	header.Control = geneve.ControlRelay
	link.send(r.gateway, header, append(prefix, body...))
}

// receiveRelayedHandoff returns false if a ControlRelay message is not part of a handoff. A chunk for an unknown
// binding is not held, because its sender repeats it.
func (c *connectionTracker) receiveRelayedHandoff(
	now Time, gateway netip.AddrPort, header *geneve.Header, body []byte, output Output,
) bool {
	host, content := geneve.CutRelayAddress(body)
	if len(content) < 2 || pathFlags(content[0]) != pathHandoff {
		return false
	}
	inner := geneve.Header{TenantID: header.TenantID, Destination: header.Destination, Version: header.Version, OpenerPortID: header.OpenerPortID}
	switch geneve.ControlType(content[1]) {
	case controlConnections:
		c.receiveConnections(now, handoffRoute{host, gateway}, &inner, content[2:], output)
	case controlConnectionsReceived:
		c.handoffs.receiveAcknowledgement(now, &inner, controlLink{c.hostTables, output})
	}
	return true
}
