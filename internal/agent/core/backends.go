package core

// The host of a load balancer's backend decides whether the port takes a packet, and rewrites the load balancer's address to
// the port's and back. Both happen at the guest's edge, so connection entries, direct rules and returned packets all have the
// addresses of the underlay. See journal/decisions/load-balancers.md.

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/conntrack"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/balancer"
	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// backendTransitTime is how long after a backend's move a TCP segment without an entry may belong to one that is in transit.
// Such a segment must not cause a reset.
const backendTransitTime = 5 * time.Second

func decodeBalancer(message *sessionv1.Balancer) (*model.Balancer, error) {
	address, isValid := netip.AddrFromSlice(message.GetAddress())
	if !isValid || message.Protocol > math.MaxUint8 || message.HealthCheckPort > math.MaxUint16 {
		return nil, fmt.Errorf("address %x, protocol %d or health_check_port %d is malformed",
			message.GetAddress(), message.GetProtocol(), message.GetHealthCheckPort())
	}
	return &model.Balancer{
		ID: message.Id, Address: address, Protocol: uint8(message.Protocol), PortRanges: message.PortRanges, IsPassthrough: message.Passthrough,
		HealthCheck: balancer.HealthCheck{Port: uint16(message.HealthCheckPort), Path: message.HealthCheckPath},
	}, nil
}

// findBalancer returns the port's load balancer with this address and service, or nil.
func (p *Port) findBalancer(address netip.Addr, service geneve.Service) *model.Balancer {
	for _, candidate := range p.Balancers {
		if candidate.Address == address && candidate.MatchesService(service.Protocol, service.Port) {
			return candidate
		}
	}
	return nil
}

// isNextHop reports whether a route can have candidate as its next hop.
func isNextHop(candidate *model.Balancer) bool {
	return candidate.IsPassthrough && candidate.Protocol == 0
}

// mayUseBalancerAddress reports whether the guest may send the packet in data, whose source is not an address of the port.
// The first fragment decides for the later ones, which wait for it.
func (p *Port) mayUseBalancerAddress(info *packet.Info, data []byte) bool {
	connection, _ := conntrack.IdentifyOutbound(info, data)
	service := connection.GetLocalService()
	return slices.ContainsFunc(p.Balancers, func(candidate *model.Balancer) bool {
		return candidate.IsPassthrough && candidate.Address == info.Source &&
			(!info.HasTransportHeader() || candidate.MatchesService(service.Protocol, service.Port))
	})
}

// mayTranslate reports whether p is a backend, or still has connections from that time.
func (p *port) mayTranslate() bool { return len(p.Balancers) > 0 || p.connections.HasTranslations() }

// mayBeInTransit reports whether p may have just come from another host, which may still have entries of it. A restarted
// agent does not know when that was.
func (p *port) mayBeInTransit(now Time) bool {
	return p.Generation > 1 && now < p.learnedAt+backendTransitTime
}

// admission is the decision of a backend's host on a balanced packet.
type admission uint8

const (
	admissionAccept admission = iota
	admissionRefuse
	// admissionHold waits for the slice or for a handoff.
	admissionHold
	// admissionReturn is for a packet whose load balancer a later version has taken from the port.
	admissionReturn
	admissionDrop
	// admissionReopen is for a datagram that has looked for its flow in vain, and that p would not take as a new one.
	admissionReopen
)

// admitToBackend decides on a balanced packet for p, and changes nothing.
func (r *receiver) admitToBackend(now Time, p *port, header *geneve.Header, info *packet.Info, payload []byte) admission {
	connection, isTracked := conntrack.IdentifyInbound(info, payload, header)
	isMember, isHealthy, hasFailed := p.judgeBalancers(header, info.Destination, selectLocalService(header, info, connection))
	isPinned, isFinal := header.Balancing&geneve.Pinned != 0, header.Balancing&geneve.Final != 0
	isTCP, isOpening := header.Service.Protocol == packet.ProtocolTCP, policy.IsOpening(header, info)
	isOwned := isPinned || isTracked && r.tracker.getConnections(now, p).OwnsPacket(now, connection, info, payload)
	switch {
	case !isMember && r.tenants.Find(p.TenantID).sliceVersion >= header.Version:
		return admissionReturn
	case !isMember && (isOwned || isFinal):
		return admissionHold
	case !isMember: // A stalled frontend must not delay the connections of the other backends.
		return admissionRefuse
	case isFinal && (isTCP && !isOpening || info.IsICMPError()) && !isOwned && header.Flags&geneve.FlagHeld != 0:
		return admissionDrop
	case isFinal && !isTCP && !isOwned && header.OpenerPortID == geneve.UnknownOpener && (!isHealthy || p.Message.Draining):
		return admissionReopen
	case isFinal:
		return admissionAccept
	case hasFailed && !isTCP && !info.IsICMPError():
		return admissionRefuse
	case isOwned && (!isTCP || !isOpening), isOpening && isHealthy && !p.Message.Draining:
		return admissionAccept
	case isTCP && isOpening:
		return admissionRefuse
	case r.tracker.awaitsHandoff(now, p):
		return admissionHold
	}
	return admissionRefuse
}

// selectLocalService returns the service that selects the load balancer of an inbound packet of connection.
func selectLocalService(header *geneve.Header, info *packet.Info, connection conntrack.Connection) geneve.Service {
	if info.IsICMPError() {
		return connection.GetLocalService()
	}
	return header.Service
}

// judgeBalancers returns the port's state in the load balancer of a packet. The Token of a routed packet names that.
func (p *port) judgeBalancers(header *geneve.Header, destination netip.Addr, service geneve.Service) (isMember, isHealthy, hasFailed bool) {
	selected := p.findBalancer(destination, service)
	if selected == nil && header.Flags&geneve.FlagRouted != 0 {
		selected = p.selectNextHop(header)
	}
	if selected == nil {
		return false, false, false
	}
	return true, p.hasGuest() && p.isHealthy(selected.ID), !p.hasGuest() || p.hasFailed(selected.ID)
}

// selectNextHop returns the load balancer whose health check applies to a routed packet, or nil. A packet that the host has
// returned has a token of its own, but no check has refused it, so the best one applies. A server of release 5 names none, so
// the worst one does.
func (p *port) selectNextHop(header *geneve.Header) (selected *model.Balancer) {
	isReturned := header.Flags&geneve.FlagReturned != 0
	for _, candidate := range p.Balancers {
		switch {
		case !isNextHop(candidate):
		case !isReturned && header.Token == geneve.MakeBalancerToken(candidate.ID):
			return candidate
		case selected == nil,
			isReturned && (p.isHealthy(candidate.ID) || p.hasFailed(selected.ID)),
			!isReturned && (p.hasFailed(candidate.ID) || p.isHealthy(selected.ID)):
			selected = candidate
		}
	}
	return selected
}

// receiveBalanced is the first step for a balanced packet from gateway. isAccepted means that it is to be delivered like any
// other. Otherwise isHandled is the result of dispatchPayload.
func (r *receiver) receiveBalanced(
	now Time, gateway netip.AddrPort, p *port, header *geneve.Header, payload []byte, output Output,
) (isAccepted, isHandled bool) {
	var info packet.Info
	if info.Parse(payload) != nil {
		r.dropOnPort(now, p, packet.DropMalformed)
		return false, true
	}
	switch r.admitToBackend(now, p, header, &info, payload) {
	case admissionAccept:
		header.Balancing |= geneve.Pinned // If the packet is returned for its version, it needs no attempts again.
		return true, true
	case admissionHold:
		if r.tracker.awaitsHandoff(now, p) {
			r.tracker.arrivals.getArrival(p) // Its timeout ends the hold.
		}
		return false, false
	case admissionReturn:
		header.Version = r.tenants.Find(p.TenantID).sliceVersion
		r.returnPacket(now, header, payload, output)
	case admissionReopen:
		header.Balancing = 0
		r.rejectUnknownOpener(now, header, payload, output)
	case admissionDrop:
		r.dropOnPort(now, p, packet.DropBackendMoved)
	case admissionRefuse:
		if !r.returns.takeQuota(now, header.TenantID) {
			r.dropOnPort(now, p, packet.DropReturnLimit)
			break
		}
		if p.mayBeInTransit(now) && info.TCPFlags&packet.TCPSyn == 0 {
			header.Flags |= geneve.FlagHeld // The other backends still get the segment, but the final attempt does not reset it.
		}
		header.Refuse()
		r.sendDatagram(gateway, header, payload, output)
		p.counters.events[counterBackendRefusals]++
	}
	return false, true
}

// refuseForMissingPort refuses a balanced packet for a binding that the host has not learned, or returns false to hold it. A
// moved backend may have the connection of any packet but a SYN or one of a guest's unanswered flow, so those wait once.
func (r *receiver) refuseForMissingPort(now Time, gateway netip.AddrPort, header *geneve.Header, payload []byte, output Output) bool {
	var info packet.Info
	if header.Balancing&(geneve.Pinned|geneve.Final) != 0 || info.Parse(payload) != nil {
		return false
	}
	isNewFlow := info.Protocol != packet.ProtocolTCP && !header.IsAnswered() && header.OpenerPortID == 0 &&
		header.Source.PortID != geneve.ExternalPortID
	mayBeOwned := header.Destination.Generation > 1 && info.TCPFlags&packet.TCPSyn == 0 && !isNewFlow
	if mayBeOwned && header.Flags&geneve.FlagHeld == 0 || !r.returns.takeQuota(now, header.TenantID) {
		return false
	}
	header.Refuse()
	r.sendDatagram(gateway, header, payload, output)
	r.counters.events[counterBackendRefusals]++
	return true
}

// refuseBeforeAttachment is refuseForMissingPort for a port whose guest is about to attach. Holding the packets of the other
// backends' connections would stall those.
func (r *receiver) refuseBeforeAttachment(now Time, gateway netip.AddrPort, p *port, header *geneve.Header, payload []byte, output Output) bool {
	var info packet.Info
	// A moved backend's entry may still arrive, even if the packet has been held before.
	if header.Balancing == 0 || p.Generation > 1 && header.Flags&geneve.FlagHeld != 0 || info.Parse(payload) != nil {
		return false
	}
	connection, isTracked := conntrack.IdentifyInbound(&info, payload, header)
	isOwned := isTracked && r.tracker.getConnections(now, p).OwnsPacket(now, connection, &info, payload)
	return !isOwned && r.refuseForMissingPort(now, gateway, header, payload, output)
}

// receivePinRelease handles a geneve.ControlPinRelease.
func (c *connectionTracker) receivePinRelease(now Time, header *geneve.Header, body []byte) {
	var info packet.Info
	if p := c.findDestination(header); p != nil && info.Parse(body) == nil {
		c.getConnections(now, p).ReleasePin(now, &info, header.OpenerPortID)
	}
}

// admitsDirectPacket reports whether p takes a packet that its direct rule permits. The rule knows neither the services of a
// load balancer nor the port's health.
func (r *receiver) admitsDirectPacket(now Time, p *port, header *geneve.Header, info *packet.Info, payload []byte) bool {
	if header.Balancing == 0 {
		return !slices.ContainsFunc(p.Balancers, func(candidate *model.Balancer) bool { return candidate.Address == info.Destination })
	}
	if header.Flags&geneve.FlagRouted == 0 {
		return r.admitToBackend(now, p, header, info, payload) == admissionAccept
	}
	header.Token = geneve.MakeBalancerToken(p.rules.findByAddress(info.Destination, info.Source, header.Source.PortID).inboundBalancerID)
	if r.admitToBackend(now, p, header, info, payload) != admissionAccept {
		header.Destination.Generation = 0 // A gateway then sends it like a new packet, which names its load balancer.
		return false
	}
	return true
}

// translation has the addresses that replace those of a packet. One that is invalid stays. The zero value changes nothing.
type translation struct {
	source, destination netip.Addr
	// These are 0 unless the connection has a conntrack.PortAlias. Each needs its address.
	sourcePort, destinationPort uint16
}

func (t *translation) apply(data []byte, info *packet.Info) {
	if t.destination.IsValid() {
		packet.TranslateDestination(data, info, t.destination, t.destinationPort)
	}
	if t.source.IsValid() {
		packet.TranslateSource(data, info, t.source, t.sourcePort)
	}
}

// rewritePacket is apply for a packet that has been parsed before.
func (t *translation) rewritePacket(data []byte) {
	if info := (packet.Info{}); info.Parse(data) == nil {
		t.apply(data, &info)
	}
}

// translatingOutput makes a Transmission rewrite its copies of a guest's packets, which saves a second copy.
type translatingOutput struct {
	Output
	replacement *translation
}

// Transmit implements Output.
func (o *translatingOutput) Transmit(transmission Transmission) {
	if transmission.header.Control == geneve.ControlNone {
		transmission.replacement = o.replacement
	}
	o.Output.Transmit(transmission)
}

// cloneSentPacket returns a copy of data as output would send it.
func cloneSentPacket(data []byte, output Output) []byte {
	data = bytes.Clone(data)
	if translating, isTranslating := output.(*translatingOutput); isTranslating {
		translating.replacement.rewritePacket(data)
	}
	return data
}

// updateInfo replaces the addresses and the port number in the info of an outbound packet.
func (t *translation) updateInfo(info *packet.Info) {
	info.Source, info.Destination = t.source, cmp.Or(t.destination, info.Destination)
	if t.destinationPort != 0 && info.HasTransportHeader() && !info.IsICMP() {
		info.DestinationPort = t.destinationPort
	}
}

// translateOutput replaces the addresses in info, and returns the output that does so in the packets, valid until the next call.
// replacement may be nil.
func (s *sender) translateOutput(replacement *translation, info *packet.Info, output Output) Output {
	if replacement == nil {
		return output
	}
	replacement.updateInfo(info)
	s.translator = translatingOutput{output, replacement}
	return &s.translator
}

// selectTranslation returns how the guest of p sees the connection of an inbound packet: as its entry says, or else by the port's
// current load balancers. It returns false if the guest could not tell that connection from another one.
func (c *connectionTracker) selectTranslation(
	now Time, p *port, header *geneve.Header, info *packet.Info, connection conntrack.Connection, isTracked bool,
) (selected conntrack.Translation, isDistinct bool) {
	if isTracked {
		selected, isDistinct = c.getConnections(now, p).FindTranslation(now, connection)
	}
	addressed := p.findBalancer(info.Destination, selectLocalService(header, info, connection))
	selected.IsRewritten = addressed != nil && (!addressed.IsPassthrough || selected.IsRewritten && info.TCPFlags&packet.TCPSyn == 0)
	own := p.findFirstAddress(info.Destination)
	switch {
	case !selected.IsRewritten && info.Destination != own, selected.IsRewritten && slices.Contains(p.Addresses, info.Source):
		return conntrack.Translation{IsRewritten: selected.IsRewritten}, true
	case isDistinct || !isTracked || info.IsICMPError():
		return selected, true
	}
	selected.Alias, isDistinct = conntrack.SelectPortAlias(connection, func(seen conntrack.Connection) bool {
		// A segment without an entry may have had any alias. A datagram can always start a new flow.
		mayChoose := policy.IsOpening(header, info) || header.Service.Protocol == packet.ProtocolUDP
		return (seen == connection || mayChoose) && c.claimGuestView(now, p, seen, own)
	})
	return selected, isDistinct
}

// makeInboundTranslation returns the changes to a packet of connection that give the guest of p the selected view.
func (p *port) makeInboundTranslation(info *packet.Info, connection conntrack.Connection, selected conntrack.Translation) (result translation) {
	if selected.IsRewritten {
		result.destination = p.findFirstAddress(info.Destination)
	}
	if selected.IsRewritten && slices.Contains(p.Addresses, info.Source) {
		result.source = info.Destination // The guest would drop a packet from its own address.
	} else if selected.Alias != 0 {
		result.source, result.sourcePort = info.Source, connection.ApplyAlias(selected.Alias).GetRemotePort()
	}
	return result
}

// deliverToBackend is the rest of deliverPacket for a port that mayTranslate. The packet need not have come through a load balancer.
func (r *receiver) deliverToBackend(now Time, p *port, header *geneve.Header, info *packet.Info, delivery Delivery, output Output) {
	connection, isTracked := conntrack.IdentifyInbound(info, delivery.Packet, header)
	selected, isDistinct := r.tracker.selectTranslation(now, p, header, info, connection, isTracked)
	replacement := p.makeInboundTranslation(info, connection, selected)
	switch {
	case isDistinct && !r.tracker.trackInbound(now, p, delivery.Packet, info, header):
		r.dropOnPort(now, p, packet.DropFirewall)
		return
	case !isDistinct || isTracked && !p.connections.SetTranslation(now, connection, selected) && selected.Alias != 0:
		r.dropOnPort(now, p, packet.DropConnectionCollision)
		return
	case replacement.destination.IsValid():
		r.untranslatedHeaders = append(r.untranslatedHeaders[:0], delivery.Packet[:info.PayloadOffset]...)
		r.lastDelivered.balancerAddress = info.Destination
	}
	replacement.apply(delivery.Packet, info)
	r.passToGuest(p, header, delivery, output)
	if replacement.source.IsValid() {
		r.lastDelivered = deliveredPacket{} // The rest of a run would get only its destination rewritten.
	}
}

// claimGuestView returns false if the guest has a connection at its first address own with the peer and the ports of seen.
func (c *connectionTracker) claimGuestView(now Time, p *port, seen conntrack.Connection, own netip.Addr) bool {
	table := c.getConnections(now, p)
	isTaken := func(local netip.Addr) bool {
		other, exists := table.FindByGuestView(now, seen, local)
		return exists && !table.Displace(now, other)
	}
	return !isTaken(own) && !slices.ContainsFunc(c.listRewrittenAddresses(p, seen, own), isTaken)
}

// listRewrittenAddresses returns each address that an entry of p may have if the guest sees it as seen, at its first address own.
// The result is valid until the next call.
func (c *connectionTracker) listRewrittenAddresses(p *port, seen conntrack.Connection, own netip.Addr) []netip.Addr {
	addresses := c.rewrittenAddresses[:0]
	for _, rewritten := range p.connections.ListRewrittenAddresses(seen) {
		if rewritten.Address.Is4() == own.Is4() {
			addresses = append(addresses, rewritten.Address)
		}
	}
	for _, candidate := range p.Balancers { // An entry of release 5 does not say whether it is rewritten.
		if isTranslating(candidate, own, seen.GetLocalService()) && !slices.Contains(addresses, candidate.Address) {
			addresses = append(addresses, candidate.Address)
		}
	}
	c.rewrittenAddresses = addresses
	return addresses
}

// isTranslating reports whether the packets of candidate can reach the guest at service of its first address own.
func isTranslating(candidate *model.Balancer, own netip.Addr, service geneve.Service) bool {
	return !candidate.IsPassthrough && candidate.Address.Is4() == own.Is4() && candidate.MatchesService(service.Protocol, service.Port)
}

// findReplyTranslation returns the translation of a packet from the guest of the backend p, or nil. The packet has its
// transport header. With packet.DropNoBackend, the translation is that of a load balancer which p has left.
func (c *connectionTracker) findReplyTranslation(now Time, p *port, info *packet.Info, data []byte) (*translation, packet.DropReason) {
	connection, isTracked := conntrack.IdentifyOutbound(info, data)
	if !isTracked || info.Source != p.findFirstAddress(info.Source) {
		return nil, packet.DropNone
	}
	table, service := c.getConnections(now, p), connection.GetLocalService()
	if info.TCPFlags&(packet.TCPSyn|packet.TCPAck) == packet.TCPSyn {
		existing, exists := table.FindTranslation(now, connection)
		if existing.Alias != 0 && !table.Displace(now, connection) || (!exists || existing.Alias != 0) && !c.claimGuestView(now, p, connection, info.Source) {
			return nil, packet.DropConnectionCollision
		}
		return nil, packet.DropNone
	}
	restoreConnection := func(local netip.Addr) *translation {
		switch actual, exists := table.FindByGuestView(now, connection, local); {
		case exists && actual.GetRemotePort() != connection.GetRemotePort():
			return &translation{source: local, destination: info.Destination, destinationPort: actual.GetRemotePort()}
		case exists && local != info.Source:
			return &translation{source: local}
		}
		return nil
	}
	for _, address := range c.listRewrittenAddresses(p, connection, info.Source) {
		restored := restoreConnection(address)
		for _, client := range p.Addresses {
			if restored == nil && info.Destination == address && table.Contains(now, connection.ReplaceLocalAddress(address).ReplaceRemoteAddress(client)) {
				restored = &translation{source: address, destination: client}
			}
		}
		// A restarted host may have saved the entry, but not yet the load balancer.
		if restored != nil && p.findBalancer(address, service) == nil && c.hasCurrentSlice {
			sent := *info
			if restored.updateInfo(&sent); !c.isBackendAfterSlice(now, p, &sent, data) {
				return restored, packet.DropNoBackend
			}
		}
		if restored != nil {
			return restored, packet.DropNone
		}
	}
	if restored := restoreConnection(info.Source); restored != nil {
		return restored, packet.DropNone
	}
	// The client would answer a segment from the port's own address with a reset.
	isServed := slices.ContainsFunc(p.Balancers, func(candidate *model.Balancer) bool { return isTranslating(candidate, info.Source, service) })
	if isServed && info.Protocol == packet.ProtocolTCP && p.mayBeInTransit(now) && !table.Contains(now, connection) {
		return nil, packet.DropBackendMoved
	}
	return nil, packet.DropNone
}

// isBackendAfterSlice reports whether p has received the connection of an outbound packet as a backend, at a later version than
// the host's slice. A host that catches up then applies a removal that a later version has undone, so a gateway must decide.
func (c *connectionTracker) isBackendAfterSlice(now Time, p *port, info *packet.Info, data []byte) bool {
	if !info.HasTransportHeader() {
		return false
	}
	connection, isTracked := conntrack.IdentifyOutbound(info, data)
	return isTracked && c.getConnections(now, p).GetBackendVersion(now, connection) > c.tenants.Find(p.TenantID).sliceVersion
}

// servesPacket reports whether an outbound packet is from a service of one of the port's load balancers.
func (p *Port) servesPacket(info *packet.Info) bool {
	return slices.ContainsFunc(p.Balancers, func(candidate *model.Balancer) bool { return candidate.MatchesService(info.Protocol, info.SourcePort) })
}

// endFormerConnection is for a packet on a connection that has ended with the removal of p from its load balancer. It resets
// a TCP socket of the guest. It returns true if the packet starts a flow of the port's own address instead.
func (s *sender) endFormerConnection(now Time, p *port, info packet.Info, replacement *translation, output Output) bool {
	if info.TCPFlags&(packet.TCPAck|packet.TCPRst) == packet.TCPAck {
		output.DeliverPacket(p.ID, Delivery{Packet: packet.AppendTCPReset(nil, &info), Path: PathLocal})
	}
	if info.IsICMP() {
		return false
	}
	replacement.updateInfo(&info)
	connection, _ := conntrack.IdentifyOutbound(&info, nil)
	return p.connections.EndConnection(now, connection)
}

// sendBackendRun is the rest of sendRun for a backend's packets that have their transport headers.
func (s *sender) sendBackendRun(now Time, p *port, run [][]byte, info *packet.Info, output Output) packet.DropReason {
	replacement, reason := s.tracker.findReplyTranslation(now, p, info, run[0])
	switch {
	case (replacement == nil || p.connections.HasTransferred()) && s.tracker.holdForHandoff(now, p, run, info):
		return packet.DropNone
	case reason == packet.DropNoBackend && s.endFormerConnection(now, p, *info, replacement, output):
		return s.sendBackendRun(now, p, run, info, output)
	case reason != packet.DropNone:
		return reason
	}
	sentInfo := *info
	sentOutput := s.translateOutput(replacement, &sentInfo, output)
	if replacement != nil && info.IsICMPError() { // Connection tracking reads its quote.
		run, sentOutput = [][]byte{cloneSentPacket(run[0], sentOutput)}, output
	}
	var traffic classification
	reason = s.trackAndTransmit(now, p, run, &sentInfo, &traffic, sentOutput)
	if info.MoreFragments {
		s.recordFirstFragment(now, p, info, fragmentTreatment{traffic, replacement}, output)
	}
	return reason
}
