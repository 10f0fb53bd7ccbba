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

// sender is the path of a packet from a VM to the underlay.
type sender struct {
	*hostTables
	tracker   *connectionTracker
	selector  *pathSelector
	offloader *offloader
	resolver  *dnsResolver
	// translator is the result of translateOutput.
	translator translatingOutput
}

// SendPackets forwards IP packets from the VM of portID, and does not modify them. It discards them and returns false
// if the port is not bound to the host.
func (s *sender) SendPackets(now Time, portID uint64, packets [][]byte, output Output) bool {
	p := s.ports.Get(portID)
	if p == nil {
		s.CountDrops(now, portID, packet.DropPortInactive, uint64(len(packets)))
		return false
	}
	var info packet.Info
	for len(packets) > 0 {
		if info.Parse(packets[0]) != nil {
			s.dropOnPort(now, p, packet.DropMalformed)
			packets = packets[1:]
			continue
		}
		run := measureRun(packets, &info, p.MTU)
		packets = packets[len(run):]
		admitted := run
		if hasRateLimit(p.Message) {
			admitted = s.applyRateLimit(now, p, run, &info)
			s.countPortDrops(now, p, packet.DropRateLimit, len(run)-len(admitted))
		}
		reason := packet.DropRateLimit
		if len(admitted) > 0 {
			reason = s.sendRun(now, p, admitted, &info, output)
			s.countPortDrops(now, p, reason, len(admitted))
		}
		if reason != packet.DropNone && reason != packet.DropUnsupported && reason != packet.DropSpoofedSource { // Those are of no flow.
			s.tracker.recordUntracked(now, p, &info)
		}
	}
	return true
}

// sendRun decides once for a run of packets, of which the first has the headers info.
func (s *sender) sendRun(now Time, p *port, run [][]byte, info *packet.Info, output Output) packet.DropReason {
	switch {
	case info.Destination.IsMulticast() || info.Destination == limitedBroadcast:
		return packet.DropUnsupported
	case !slices.Contains(p.Addresses, info.Source) && !p.Message.IpForwarding && !p.mayUseBalancerAddress(info, run[0]) &&
		!s.tracker.isBackendAfterSlice(now, p, info, run[0]):
		return packet.DropSpoofedSource
	case s.keyRing == nil:
		return packet.DropNotReady
	case p.isDNSQuery(info):
		s.resolver.receiveUDPQueries(now, p, run, info, output)
		return packet.DropNone
	case info.Length > p.MTU && info.DontFragment:
		sendPacketTooBig(p, run[0], info, output)
		return packet.DropTooBig
	}
	if !info.HasTransportHeader() {
		return s.sendLaterFragment(now, p, run, info, output)
	}
	if p.mayTranslate() {
		return s.sendBackendRun(now, p, run, info, output)
	}
	if p.Message.ExternalAccess != nil && s.tracker.holdForHandoff(now, p, run, info) {
		return packet.DropNone
	}
	var traffic classification
	reason := s.trackAndTransmit(now, p, run, info, &traffic, output)
	if info.MoreFragments {
		s.recordFirstFragment(now, p, info, fragmentTreatment{classification: traffic}, output)
	}
	return reason
}

// trackAndTransmit is for a run whose packets have their transport headers. It sets traffic.
func (s *sender) trackAndTransmit(now Time, p *port, run [][]byte, info *packet.Info, traffic *classification, output Output) packet.DropReason {
	last := run[len(run)-1]
	lastInfo := describeRun(info, last, len(run), countBytes(run))
	s.tracker.trackOutbound(now, p, last, &lastInfo, traffic)
	if traffic.natPort != 0 && len(run) > 1 {
		p.connections.AddQueries(now, info, len(run)-1)
	}
	return s.fragmentAndTransmit(now, p, run, info, traffic, output)
}

func sendPacketTooBig(p *port, data []byte, info *packet.Info, output Output) {
	if !info.MayCauseICMPError() {
		return
	}
	source := info.Destination
	if index := slices.Index(p.Addresses, info.Source); index >= 0 {
		source = p.Routers[index]
	}
	output.DeliverPacket(p.ID, Delivery{Packet: packet.AppendPacketTooBig(nil, source, data, info, p.MTU), Path: PathLocal})
}

// fragmentAndTransmit transmits run. A packet that exceeds the MTU is alone in its run, and becomes IPv4 fragments.
func (s *sender) fragmentAndTransmit(
	now Time, p *port, run [][]byte, info *packet.Info, traffic *classification, output Output,
) packet.DropReason {
	if info.Length <= p.MTU {
		return s.transmit(now, p, run, info, traffic, output)
	}
	var fragments [][]byte
	for offset := 0; offset != 0 || len(fragments) == 0; {
		var fragment []byte
		fragment, offset = packet.AppendIPv4Fragment(make([]byte, 0, p.MTU), run[0], info, offset, p.MTU)
		fragments = append(fragments, fragment)
	}
	if hasRateLimit(p.Message) {
		p.limiter.chargePackets(len(fragments)-1, countBytes(fragments)-info.Length)
	}
	return s.transmit(now, p, fragments, info, traffic, output)
}

// getSendVersion returns the lowest version at which a gateway may decide a packet of p.
func (h *hostTables) getSendVersion(p *port) uint64 {
	return max(h.tenants.Find(p.TenantID).version.applied, p.BoundVersion)
}

// transmit sends run by a confirmed direct rule if that permits it, and otherwise to a gateway.
func (s *sender) transmit(
	now Time, p *port, run [][]byte, info *packet.Info, traffic *classification, output Output,
) packet.DropReason {
	byteCount := countBytes(run)
	header := geneve.Header{
		TenantID:      p.TenantID,
		Version:       s.tracker.getSendVersion(p),
		Source:        p.getBinding(),
		Service:       traffic.service,
		OpenerPortID:  traffic.OpenerPortID,
		OpenerService: traffic.OpenerService,
		Flags:         traffic.Flags,
	}
	if traffic.Flags&geneve.FlagForwarded != 0 && (p.mayTranslate() || !p.Message.IpForwarding) {
		// A gateway that does not know the port as a backend yet would drop its reply as spoofed.
		header.Version = max(header.Version, traffic.PeerVersion)
	}
	p.counters.events[counterSentBytes] += uint64(byteCount)
	judged := policy.ReadTraffic(&header)
	if rule := p.rules.findByAddress(info.Source, info.Destination, traffic.PinnedPortID); rule == nil {
		s.offloader.meterPacket(now, p, info, traffic.PinnedPortID, makeServicePair(judged), byteCount)
	} else {
		rule.sentBytes += uint64(byteCount)
		// A routed packet whose TTL runs out is left to a gateway, which counts it.
		if s.checkCoverage(now, rule, judged) &&
			rule.outbound != nil && rule.outbound.Permits(judged, rule.peer.PortID) && (!rule.isRouted || info.TTL > 1) &&
			s.selector.checkDirectPath(now, p, rule, &header, run, hashFlow(info), output) {
			if rule.key.backendPortID != 0 {
				header.Balancing, header.Version = geneve.Balanced|geneve.Pinned, max(header.Version, traffic.PeerVersion)
			}
			s.transmitDirect(p, rule, &header, run, output)
			return packet.DropNone
		}
	}
	header.NATPort = traffic.natPort
	if traffic.PinnedPortID != 0 || traffic.BackendVersion > header.Version && traffic.natPort == 0 {
		header.SetPin(traffic.PinnedPortID, max(traffic.PeerVersion, traffic.BackendVersion))
	}
	s.tracker.markUnknownOpener(now, p, traffic.QueryPriority, len(run), &header)
	if !s.selector.sendToGateway(now, &header, run, s.selector.gateways.bypassOverdueGateway(hashFlow(info)), output) {
		return packet.DropNoGateway
	}
	p.counters.events[counterSentGateway] += uint64(len(run))
	return packet.DropNone
}

func (s *sender) transmitDirect(p *port, rule *directRule, header *geneve.Header, run [][]byte, output Output) {
	header.Destination = rule.peer
	header.Flags |= geneve.FlagDirect
	if rule.isRouted {
		header.Flags |= geneve.FlagRouted
	}
	s.sendDatagrams(rule.peerAddress, header, run, output)
	p.counters.events[counterSentDirect] += uint64(len(run))
}

// hashFlow returns a hash that is equal for all unfragmented packets of one direction of a connection.
func hashFlow(info *packet.Info) uint32 {
	const multiplier = 0x9e3779b97f4a7c15
	source := info.Source.As16()
	destination := info.Destination.As16()
	hash := binary.BigEndian.Uint64(source[8:]) * multiplier
	hash = (hash ^ hash>>32 ^ binary.BigEndian.Uint64(destination[8:])) * multiplier
	if !info.IsFragment() {
		hash ^= uint64(info.SourcePort|info.EchoID)<<16 | uint64(info.DestinationPort)
	}
	return uint32((hash ^ hash>>32) * multiplier >> 32)
}
