package core

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

var limitedBroadcast = netip.AddrFrom4([4]byte{255, 255, 255, 255})

// SendPackets forwards IP packets from the VM of portID, and neither retains nor modifies them. It discards them and
// returns false if the port is not bound to the host.
func (m *Machine) SendPackets(now Time, portID uint64, packets [][]byte, output Output) bool {
	p := m.ports.Get(portID)
	if p == nil {
		m.CountDrops(now, portID, packet.DropPortInactive, uint64(len(packets)))
		return false
	}
	for _, data := range packets {
		if reason := m.sendPacket(now, p, data, output); reason != packet.DropNone {
			m.dropOnPort(now, p, reason)
		}
	}
	return true
}

func (m *Machine) sendPacket(now Time, p *port, data []byte, output Output) packet.DropReason {
	var info packet.Info
	switch {
	case info.Parse(data) != nil:
		return packet.DropMalformed
	case info.Destination.IsMulticast() || info.Destination == limitedBroadcast:
		return packet.DropUnsupported
	case !slices.Contains(p.Addresses, info.Source) && !p.Message.IpForwarding:
		return packet.DropSpoofedSource
	case m.keyRing == nil:
		return packet.DropNotReady
	case info.Length > p.MTU && info.DontFragment:
		sendPacketTooBig(p, data, &info, output)
		return packet.DropTooBig
	}
	data = data[:info.Length]
	if !info.HasTransportHeader() {
		return m.sendLaterFragment(now, p, data, &info, output)
	}
	traffic := m.trackOutbound(now, p, data, &info)
	reason := m.fragmentAndTransmit(now, p, data, &info, traffic, output)
	if info.MoreFragments {
		m.recordFirstFragment(now, p, &info, traffic, output)
	}
	return reason
}

func sendPacketTooBig(p *port, data []byte, info *packet.Info, output Output) {
	if !info.MayCauseICMPError() {
		return
	}
	source := info.Destination
	if index := slices.Index(p.Addresses, info.Source); index >= 0 {
		source = p.Routers[index]
	}
	output.DeliverPacket(p.ID, Delivery{packet.AppendPacketTooBig(nil, source, data, info, p.MTU), PathLocal})
}

// fragmentAndTransmit transmits data, as IPv4 fragments if it exceeds the MTU.
func (m *Machine) fragmentAndTransmit(now Time, p *port, data []byte, info *packet.Info, traffic classification, output Output) packet.DropReason {
	if len(data) <= p.MTU {
		return m.transmit(now, p, data, info, traffic, output)
	}
	var buffer [geneve.MaxTenantMTU]byte
	for offset := 0; ; {
		var fragment []byte
		fragment, offset = packet.AppendIPv4Fragment(buffer[:0], data, info, offset, p.MTU)
		if reason := m.transmit(now, p, fragment, info, traffic, output); reason != packet.DropNone || offset == 0 {
			return reason
		}
	}
}

// transmit sends one packet by a confirmed direct rule if that permits it, and otherwise to a gateway.
func (m *Machine) transmit(now Time, p *port, data []byte, info *packet.Info, traffic classification, output Output) packet.DropReason {
	header := geneve.Header{
		TenantID:      p.TenantID,
		Version:       max(m.tenants.Find(p.TenantID).version.applied, p.BoundVersion),
		Source:        p.getBinding(),
		Service:       traffic.service,
		OpenerPortID:  traffic.OpenerPortID,
		OpenerService: traffic.OpenerService,
		Flags:         traffic.Flags,
	}
	p.counters.events[counterSentBytes] += uint64(len(data))
	judged := policy.ReadTraffic(&header)
	if rule := p.rules.findByAddress(info.Source, info.Destination); rule == nil {
		m.meterPacket(now, p, info, makeServicePair(judged), len(data))
	} else {
		rule.sentBytes += uint64(len(data))
		// A routed packet whose TTL runs out is left to a gateway, which counts it.
		if m.checkCoverage(now, rule, judged) &&
			rule.outbound != nil && rule.outbound.Permits(judged, rule.peer.PortID) && (!rule.isRouted || info.TTL > 1) &&
			m.checkDirectPath(now, p, rule, &header, len(data), hashFlow(info), output) {
			m.transmitDirect(p, rule, &header, data, output)
			return packet.DropNone
		}
	}
	if !m.sendToGateway(now, &header, data, hashFlow(info), output) {
		return packet.DropNoGateway
	}
	p.counters.events[counterSentGateway]++
	return packet.DropNone
}

func (m *Machine) transmitDirect(p *port, rule *directRule, header *geneve.Header, data []byte, output Output) {
	header.Destination = rule.peer
	header.Flags |= geneve.FlagDirect
	header.ReplyPort = m.config.ReplyPort
	datagram := output.AllocateDatagram(rule.peerAddress, geneve.HeaderLength+len(data))
	copy(datagram[geneve.HeaderLength:], data)
	if rule.isRouted {
		packet.DecrementTTL(datagram[geneve.HeaderLength:])
		header.Flags |= geneve.FlagRouted
	}
	m.codec.Seal(m.keyRing, header, datagram)
	p.counters.events[counterSentDirect]++
}

// hashFlow returns a hash that is equal for all unfragmented packets of one direction of a connection.
func hashFlow(info *packet.Info) uint32 {
	const multiplier = 0x9e3779b97f4a7c15
	source, destination := info.Source.As16(), info.Destination.As16()
	hash := binary.BigEndian.Uint64(source[8:]) * multiplier
	hash = (hash ^ hash>>32 ^ binary.BigEndian.Uint64(destination[8:])) * multiplier
	if !info.IsFragment() {
		hash ^= uint64(info.SourcePort|info.EchoID)<<16 | uint64(info.DestinationPort)
	}
	return uint32((hash ^ hash>>32) * multiplier >> 32)
}
