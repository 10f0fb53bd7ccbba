package policy

import (
	"encoding/binary"
	"net/netip"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// Selector is what the choice of a backend needs to know about a packet.
type Selector struct {
	// Service selects the load balancer. That of an ICMP error is the one of the connection that it quotes.
	Service Service
	// FlowHash is a result of HashFlow.
	FlowHash uint64
	// PinnedPortID is the backend that is known to have the connection, or 0.
	PinnedPortID uint64
	// RefusingPortID is the last of the Attempt backends that have refused the packet.
	RefusingPortID uint64
	Attempt        uint8
	IsOpening      bool
	// IsFinal is true if the pin is the result of an earlier final attempt.
	IsFinal bool
	// IsOverdue is true if the packet has waited in vain for its pinned backend, at a host that has not learned that binding.
	IsOverdue bool
}

// ReadSelector returns the selector of the packet in data.
func ReadSelector(header *geneve.Header, info *packet.Info, data []byte) Selector {
	selector := Selector{
		Service: Service(header.Service), PinnedPortID: header.GetPinnedPortID(), RefusingPortID: header.GetRefusingPortID(),
		IsOpening: IsOpening(header, info), IsFinal: header.Balancing&geneve.Final != 0,
		IsOverdue: header.Flags&geneve.FlagHeld != 0 && header.Balancing&geneve.Pinned != 0 && header.Destination.Generation == 0,
	}
	if selector.RefusingPortID != 0 {
		selector.Attempt = header.Balancing.GetAttempt()
	}
	client := netip.AddrPortFrom(info.Source, info.SourcePort)
	if quoted := ReadQuotedConnection(info, data); quoted.RemoteAddress.IsValid() {
		selector.Service = Service{quoted.Protocol, quoted.LocalPort}
		client = netip.AddrPortFrom(quoted.RemoteAddress, quoted.RemotePort)
	} else if info.IsFragment() && !info.IsICMP() && header.Service.Port != 0 {
		// All fragments must agree, so even the first has its source port only if the header has it.
		client = netip.AddrPortFrom(info.Source, header.OpenerService.Port)
	}
	selector.FlowHash = HashFlow(selector.Service.Protocol, client, netip.AddrPortFrom(info.Destination, selector.Service.Port))
	return selector
}

// IsOpening reports whether a backend without the packet's connection may accept it as a new one. A host that may have lost
// its entry, and with it the pin, marks its packets, so those first look for their backend.
func IsOpening(header *geneve.Header, info *packet.Info) bool {
	if header.Service.Protocol == packet.ProtocolTCP {
		return info.TCPFlags&(packet.TCPSyn|packet.TCPAck|packet.TCPRst) == packet.TCPSyn
	}
	return header.OpenerPortID != geneve.UnknownOpener && !info.IsICMPError()
}

// HashFlow is symmetric, so both directions of a connection select the same next hop. It must never change, because the
// gateways of two releases serve one connection during an upgrade.
func HashFlow(protocol uint8, first, second netip.AddrPort) uint64 {
	return mixBits(hashEndpoint(first) + hashEndpoint(second) + uint64(protocol))
}

func hashEndpoint(endpoint netip.AddrPort) uint64 {
	octets := endpoint.Addr().As16()
	return mixBits(mixBits(binary.BigEndian.Uint64(octets[:])^uint64(endpoint.Port())) ^ binary.BigEndian.Uint64(octets[8:]))
}

// mixBits is a bijection in which each bit of value affects all bits of the result.
func mixBits(value uint64) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	value = (value ^ value>>32) * multiplier
	value = (value ^ value>>29) * multiplier
	return value ^ value>>32
}
