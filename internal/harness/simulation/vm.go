package simulation

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"time"

	"fathom.example/fathom/internal/network/packet"
)

type packetKind uint8

const (
	kindRequest packetKind = iota
	kindReply
	kindICMPError
)

// connectionKey is the opening direction of a connection. For ICMP echo, the client's port is the identifier.
type connectionKey struct {
	protocol       string
	client, server netip.AddrPort
}

func (k connectionKey) getService() service { return service{k.protocol, k.server.Port()} }

func (k connectionKey) reverse() connectionKey { return connectionKey{k.protocol, k.server, k.client} }

// handshakePort is the server port of the TCP flows whose requests are SYNs. The other TCP flows have no handshake.
const handshakePort = 80

// isGuess returns true if no host can know who opened the connection.
func (k connectionKey) isGuess() bool {
	return k.protocol == "tcp" && k.server.Port() != handshakePort && k.client.Port() != handshakePort
}

func (k connectionKey) getTCPFlags(kind packetKind) uint8 {
	switch {
	case k.isGuess():
		return packet.TCPAck
	case kind == kindRequest:
		return packet.TCPSyn
	}
	return packet.TCPSyn | packet.TCPAck
}

func getICMPName(address netip.Addr) string {
	if address.Is4() {
		return "icmp"
	}
	return "icmpv6"
}

// flowEnds is the unit of offload.
type flowEnds struct {
	sender              *vm
	source, destination netip.Addr
}

// sentPacket is what the oracle knows of a packet. The packet's last 8 bytes hold id.
type sentPacket struct {
	flowEnds
	id         int
	kind       packetKind
	connection connectionKey
	// tracked is the entry for connection that the sender's host must have had.
	tracked trackedConnection

	sentAt time.Duration
	// lastDecisionTime is the last time at which a host or gateway may have decided the packet.
	lastDecisionTime time.Duration
	// boundVersion is that of the source host's binding, or 0 if it had none.
	boundVersion uint64
	isDelivered  bool
	// holders are the hosts that received a copy of the packet and did not send it on.
	holders []*host
	// isExempt is true if a fault destroyed the packet.
	isExempt bool
	// isProbe is true if the packet was sent because a version came into force.
	isProbe bool
}

func (p *sentPacket) String() string {
	return fmt.Sprintf("packet %d (%s of %s %v > %v, sent at %v by %v)", p.id,
		[...]string{"request", "reply", "ICMP error"}[p.kind], p.connection.protocol, p.connection.client,
		p.connection.server, p.sentAt, p.sender)
}

// getAnsweredConnection returns the connection to which the packet would be a reply.
func (p *sentPacket) getAnsweredConnection() connectionKey {
	if p.kind == kindRequest {
		return p.connection.reverse()
	}
	return p.connection
}

// isTracked returns true if the sender's current binding has received a request of the connection that p answers.
func (p *sentPacket) isTracked() bool { return p.tracked.boundVersion == p.boundVersion }

// getService returns what rules match in the packet's own direction.
func (p *sentPacket) getService() service {
	switch {
	case p.kind == kindRequest:
		return p.connection.getService()
	case p.kind == kindICMPError || p.connection.server.Port() == 0:
		return service{protocol: getICMPName(p.source)}
	}
	return service{p.connection.protocol, p.connection.client.Port()}
}

func encodePacket(kind packetKind, key connectionKey, payload []byte) []byte {
	source := key.client
	destination := key.server
	if kind != kindRequest {
		source, destination = destination, source
	}
	switch {
	case kind == kindICMPError:
		unreachableType := map[string]uint8{"icmp": 3, "icmpv6": 1}[getICMPName(source.Addr())]
		return packet.AppendICMP(nil, source.Addr(), destination.Addr(), unreachableType, 3, 0,
			encodePacket(kindRequest, key, payload))
	case key.protocol == "udp":
		return packet.AppendUDP(nil, source, destination, payload)
	case key.protocol == "tcp":
		return packet.AppendTCP(nil, source, destination, key.getTCPFlags(kind), payload)
	case kind == kindRequest:
		return packet.AppendEchoRequest(nil, source.Addr(), destination.Addr(), key.client.Port(), 0, payload)
	}
	return packet.AppendEchoReply(nil, source.Addr(), destination.Addr(), key.client.Port(), 0, payload)
}

// trackedConnection is the last request of a connection that a VM received.
type trackedConnection struct {
	openerPortID uint64
	// boundVersion identifies the binding that received it.
	boundVersion uint64
}

// vm is the guest of one port on one host. It stays attached and keeps sending after the port has
// been moved or deleted.
type vm struct {
	host             *host
	tenantID, portID uint64
	// generation and addresses are from the port's last write while it was bound to host.
	generation uint32
	addresses  []netip.Addr

	trackedConnections map[connectionKey]trackedConnection
}

func (v *vm) String() string {
	return fmt.Sprintf("port %d of tenant %d on %s", v.portID, v.tenantID, v.host.name)
}

// getBoundVersion returns that of the binding that the running agent has for the VM, or 0.
func (v *vm) getBoundVersion() uint64 {
	for _, port := range v.host.machine.ListPorts() {
		if port.ID == v.portID {
			return port.BoundVersion
		}
	}
	return 0
}

func (v *vm) sendPacket(kind packetKind, key connectionKey) {
	h := v.host
	if !h.isRunning() {
		return
	}
	sent := &sentPacket{
		flowEnds:     flowEnds{v, key.client.Addr(), key.server.Addr()},
		kind:         kind,
		connection:   key,
		boundVersion: v.getBoundVersion(),
	}
	if kind != kindRequest {
		sent.source, sent.destination = sent.destination, sent.source
		sent.tracked = v.trackedConnections[key]
	}
	h.oracle.recordSend(sent)
	payload := binary.BigEndian.AppendUint64(make([]byte, 56, 64), uint64(sent.id))
	h.machine.SendPackets(h.now, v.portID, [][]byte{encodePacket(kind, key, payload)}, h)
	h.finishStep()
}

// receivePacket answers a request from the address to which it was sent, which is spoofing for a
// next hop without ip_forwarding. Some answers are late, so that changes come between the two.
func (v *vm) receivePacket(received *sentPacket) {
	s := v.host.simulation
	s.oracle.verifyDelivery(received, v)
	if received.kind != kindRequest {
		return
	}
	v.trackedConnections[received.connection] = trackedConnection{received.sender.portID, v.getBoundVersion()}
	if s.now < activeDuration {
		kind := drawElement(s, kindReply, kindReply, kindReply, kindICMPError)
		s.scheduleAfter(s.drawDuration(drawElement(s, 0, 0, 0, time.Second)), func() { v.sendPacket(kind, received.connection) })
	}
}
