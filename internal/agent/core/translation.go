package core

import (
	"bytes"
	"fmt"
	"math"
	"math/bits"
	"net/netip"
	"slices"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/conntrack"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// A host knows no routes, so it rewrites no outbound packet, and only proposes a NAT port. It rewrites an inbound packet
// after the version check, so one that it returns still has its public address.

// validateExternalAccess accepts nil.
func validateExternalAccess(access *sessionv1.ExternalAccess) error {
	count := access.GetNatPortCount()
	if len(access.GetNatAddress()) > 0 && (len(access.NatAddress) != 4 || bits.OnesCount32(count) != 1 ||
		access.NatFirstPort == 0 || uint64(access.NatFirstPort)+uint64(count) > math.MaxUint16+1) {
		return fmt.Errorf("nat_address %x with %d ports from %d: expected an IPv4 address, and a power of two of nonzero ports",
			access.NatAddress, count, access.NatFirstPort)
	}
	return nil
}

// findFirstAddress returns the port's first address of the family of other, or an invalid one.
func (p *Port) findFirstAddress(other netip.Addr) netip.Addr {
	if index := slices.IndexFunc(p.Addresses, func(own netip.Addr) bool { return own.Is4() == other.Is4() }); index >= 0 {
		return p.Addresses[index]
	}
	return netip.Addr{}
}

// usesNAT reports whether new IPv4 connections get a NAT port. It accepts nil.
func usesNAT(access *sessionv1.ExternalAccess) bool {
	return len(access.GetNatAddress()) > 0 && !slices.ContainsFunc(access.PublicAddresses, func(address []byte) bool { return len(address) == 4 })
}

// repliesThroughFormerAddress reports whether a packet with marks belongs to a UDP flow that the outside has opened
// through a public address that p has since lost, so that only the NAT can carry it.
func (p *Port) repliesThroughFormerAddress(info *packet.Info, marks *conntrack.Marks) bool {
	return marks.OpenerPortID == geneve.ExternalPortID && info.Protocol == packet.ProtocolUDP && info.Source.Is4() &&
		usesNAT(p.Message.ExternalAccess) && p.findBalancer(info.Source, geneve.Service{Protocol: info.Protocol, Port: info.SourcePort}) == nil
}

// mayUseNAT reports whether a gateway may send an outbound packet of p through its NAT block.
func (p *Port) mayUseNAT(info *packet.Info) bool {
	return len(p.Message.GetExternalAccess().GetNatAddress()) > 0 && info.Source.Is4() && info.Source == p.findFirstAddress(info.Source) &&
		!slices.ContainsFunc(p.Subnets, func(subnet netip.Prefix) bool { return subnet.Contains(info.Destination) })
}

// proposeNATPort returns the geneve.Header.NATPort for a tracked packet of p, which has an ExternalAccess.
func (c *connectionTracker) proposeNATPort(now Time, p *port, data []byte, info *packet.Info) uint16 {
	access := p.Message.ExternalAccess
	if !p.mayUseNAT(info) {
		return 0
	}
	block := conntrack.Block{FirstPort: uint16(access.NatFirstPort), PortCount: uint16(access.NatPortCount)}
	return c.getConnections(now, p).GetNATPort(now, info, data, block, usesNAT(access))
}

// restoreProposal is for a packet that a gateway has sent back undecided, which it does if the proposal was overwritten.
func (c *connectionTracker) restoreProposal(now Time, header *geneve.Header, data []byte, info *packet.Info) {
	p := c.ports.Get(header.Source.PortID)
	if p == nil || p.Message.ExternalAccess == nil || p.TenantID != header.TenantID || p.getBinding() != header.Source ||
		header.NATPort != 0 {
		return
	}
	if !info.HasTransportHeader() {
		// The source port of a later fragment is known only while the host tracks its datagram.
		if datagram := p.fragments.datagrams.Find(makeDatagramKey(info)); datagram != nil {
			header.NATPort = datagram.traffic.natPort
		}
		return
	}
	header.NATPort = c.proposeNATPort(now, p, data, info)
}

// mappingKind says how a port has a public address.
type mappingKind uint8

const (
	noMapping mappingKind = iota
	addressMapping
	blockMapping
)

func (p *Port) findMapping(public netip.Addr) mappingKind {
	octets := public.As16()
	encoded := octets[16-public.BitLen()/8:]
	access := p.Message.GetExternalAccess()
	switch {
	case !p.findFirstAddress(public).IsValid():
	case slices.ContainsFunc(access.GetPublicAddresses(), func(address []byte) bool { return bytes.Equal(address, encoded) }):
		return addressMapping
	case bytes.Equal(access.GetNatAddress(), encoded):
		return blockMapping
	}
	return noMapping
}

// awaitsMapping reports whether the packet in payload is for a public address that p may be about to get.
func (r *receiver) awaitsMapping(p *port, header *geneve.Header, payload []byte) bool {
	var info packet.Info
	return r.tenants.Find(p.TenantID).sliceVersion < header.Version && info.Parse(payload) == nil &&
		p.findMapping(info.Destination) == noMapping
}

// translateInbound rewrites the public destination of a packet for p, in payload, info and header. Otherwise it returns or
// drops the packet, and returns false.
func (r *receiver) translateInbound(now Time, p *port, header *geneve.Header, info *packet.Info, payload []byte, output Output) bool {
	var privatePort uint16
	mapping := p.findMapping(info.Destination)
	switch mapping {
	case noMapping:
		// The slice is newer than the decision, or awaitsMapping would have held the packet.
		header.Version = max(header.Version, r.tenants.Find(p.TenantID).sliceVersion)
		r.returnPacket(now, header, payload, output)
		return false
	case blockMapping:
		var found bool
		if privatePort, found = r.findPrivatePort(now, p, header, info, payload); !found {
			r.dropOnPort(now, p, packet.DropNoTranslation)
			return false
		}
	}
	r.untranslatedHeaders = append(r.untranslatedHeaders[:0], payload[:info.PayloadOffset]...)
	if own := p.findFirstAddress(info.Destination); mapping == blockMapping {
		packet.ReplaceDestination(payload, info, netip.AddrPortFrom(own, privatePort))
	} else {
		packet.TranslateDestination(payload, info, own, 0)
	}
	// Both of the port's public addresses lead to one entry, but only the NAT's gets the replies to a connection through the NAT.
	if mapping == addressMapping && header.Flags&geneve.ConditionalFlags != 0 &&
		r.tracker.getConnections(now, p).IsOpenedThroughNAT(now, info, payload, header) {
		r.dropOnPort(now, p, packet.DropFirewall)
		return false
	}
	return true
}

// findPrivatePort also puts its result in header, from which a later fragment's connection is found.
func (r *receiver) findPrivatePort(now Time, p *port, header *geneve.Header, info *packet.Info, payload []byte) (port uint16, found bool) {
	connections := r.tracker.getConnections(now, p)
	var quoted packet.Info
	if info.ParseQuote(payload, &quoted) {
		natPort, _ := quoted.GetNATPorts()
		return connections.FindPrivatePort(now, quoted.Protocol, netip.AddrPortFrom(quoted.Destination, quoted.DestinationPort), natPort)
	}
	natPort, remotePort := &header.Service.Port, header.OpenerService.Port
	if header.Service.Protocol == packet.ProtocolICMP {
		natPort, remotePort = &header.OpenerService.Port, 0
	}
	*natPort, found = connections.FindPrivatePort(now, header.Service.Protocol, netip.AddrPortFrom(info.Source, remotePort), *natPort)
	return *natPort, found
}

// continueTranslatedRun is packet.Info.ContinuesRun for the run whose first packet was translated last, and now has the
// headers info. It translates next if it returns true.
func (r *receiver) continueTranslatedRun(info *packet.Info, next []byte) bool {
	if !info.ContinuesRun(r.untranslatedHeaders, next) {
		return false
	}
	nextInfo := *info
	nextInfo.Length = len(next)
	packet.ReplaceDestination(next, &nextInfo, netip.AddrPortFrom(info.Destination, info.DestinationPort))
	return true
}
