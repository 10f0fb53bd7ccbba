package core

import (
	"cmp"
	"net/netip"

	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// Control messages between hosts.
const (
	// controlDirectPath probes, confirms or rejects a direct path; the body is a pathMessage.
	controlDirectPath = geneve.ControlFirstHostType + iota
	// controlConnections hands conntrack records to a moved port's new host. Version is the index of the chunk, and
	// OpenerPortID is the result of conntrack.Table.GetOwedMilliseconds.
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
	// balancerAddress is valid if it was the packet's destination before a rewrite.
	balancerAddress netip.Addr
}

// receiver is the path of a datagram from the underlay to a VM, or back to a gateway.
type receiver struct {
	*hostTables
	tracker  *connectionTracker
	selector *pathSelector
	checker  *underlayChecker
	resolver *dnsResolver

	codec         geneve.Codec
	holds         holdQueue
	returns       returnTracker
	lastRejectAt  Time
	lastDelivered deliveredPacket
	// untranslatedHeaders has the IP and transport headers of the packet that was translated last, as they arrived.
	untranslatedHeaders []byte
}

// ReceiveDatagram authenticates and processes one UDP payload. A delivered packet refers to the memory of datagram.
func (r *receiver) ReceiveDatagram(now Time, datagram packet.Datagram, output Output) {
	if reason := r.codec.Authenticate(r.keyRing, datagram.Data); reason != packet.DropNone {
		r.dropOnHost(now, 0, reason)
		return
	}
	r.ReceiveAuthenticated(now, []packet.Datagram{datagram}, output)
}

// ReceiveAuthenticated is ReceiveDatagram for datagrams that the driver has authenticated with GetKeyRing. It decides
// once for each run of packets.
func (r *receiver) ReceiveAuthenticated(now Time, datagrams []packet.Datagram, output Output) {
	var header geneve.Header
	for len(datagrams) > 0 {
		_ = header.Decode(datagrams[0].Data) // Authentication includes its checks.
		r.lastDelivered = deliveredPacket{}
		r.processDatagram(now, header, datagrams[0], output)
		count := 1
		// Each returned packet has a token of its own to consumeReturnToken.
		if len(datagrams) > 1 && r.lastDelivered.port != nil && header.Flags&geneve.FlagReturned == 0 {
			count = r.deliverRestOfRun(now, &header, datagrams, output)
		}
		datagrams = datagrams[count:]
	}
}

// deliverRestOfRun delivers the packets that continue the run of the first datagram, which has just been delivered.
// It returns the length of the run.
func (r *receiver) deliverRestOfRun(now Time, header *geneve.Header, datagrams []packet.Datagram, output Output) int {
	p := r.lastDelivered.port
	first := &datagrams[0]
	var info packet.Info
	if info.Parse(first.Data[geneve.HeaderLength:]) != nil || !info.StartsRun() {
		return 1
	}
	delivery := Delivery{Path: r.lastDelivered.path, HasValidChecksum: header.Flags&geneve.FlagChecksummed != 0}
	isTranslated := header.NeedsTranslation || r.lastDelivered.balancerAddress.IsValid()
	count := 1
	byteCount := 0
	for ; count < len(datagrams); count++ {
		next := &datagrams[count]
		if next.ECN != first.ECN || !geneve.HaveEqualFields(first.Data, next.Data) {
			break
		}
		payload := next.Data[geneve.HeaderLength:]
		if !packet.DecapsulateECN(payload, next.ECN) ||
			isTranslated && !r.continueTranslatedRun(&info, payload) ||
			!isTranslated && !info.ContinuesRun(first.Data[geneve.HeaderLength:], payload) {
			break
		}
		delivery.Packet = payload
		byteCount += len(payload)
		output.DeliverPacket(p.ID, delivery)
	}
	if count == 1 {
		return 1
	}
	lastInfo := describeRun(&info, delivery.Packet, count, info.Length+byteCount)
	lastInfo.Destination = cmp.Or(r.lastDelivered.balancerAddress, lastInfo.Destination)
	r.tracker.trackInbound(now, p, delivery.Packet, &lastInfo, header)
	p.counters.addDeliveries(delivery.Path, count-1, byteCount)
	if rule := r.lastDelivered.rule; rule != nil {
		rule.receivedBytes += uint64(byteCount)
	}
	return count
}

func (r *receiver) processDatagram(now Time, header geneve.Header, datagram packet.Datagram, output Output) {
	payload := datagram.Data[geneve.HeaderLength:]
	source := header.GetReplyAddress(datagram.Source)
	if header.Flags&geneve.FlagConfirm != 0 {
		r.selector.answerGateway(source, &header, output)
	}
	if header.Control == geneve.ControlNone && !packet.DecapsulateECN(payload, datagram.ECN) {
		r.dropOnHost(now, header.TenantID, packet.DropCongestionMark)
		return
	}
	if isCheckAnswer(&header) {
		r.checker.receiveCheckAnswer(now, &header, len(payload))
		return
	}
	switch header.Control {
	case geneve.ControlFenceAnswer, geneve.ControlNoFenceAnswer:
		r.selector.receiveFenceAnswer(now, source, &header)
	case geneve.ControlGatewayReply:
		r.checker.recordGatewayReply()
		r.selector.receiveGatewayReply(now, source, &header, output)
	case geneve.ControlRelay:
		if !r.tracker.receiveRelayedHandoff(now, source, &header, payload, output) {
			r.selector.receiveRelayedMessage(now, source, &header, payload, output)
		}
	case geneve.ControlDetour:
		if header.HopCount > 0 {
			r.sendDatagram(source, &geneve.Header{Control: geneve.ControlDetour, Version: header.Version}, payload, output)
		}
	case geneve.ControlUplinkProbe:
		r.relayUplinkProbe(now, source, &header, payload, output)
	case controlDirectPath:
		r.selector.receivePathMessage(now, &header, payload, output)
	case geneve.ControlPortAnswer:
		r.tracker.sendRecoveredEntries(now, &header, payload, output)
		r.tracker.handoffs.receivePortAnswer(now, &header, payload, controlLink{r.hostTables, output})
	case geneve.ControlNameQuery:
		r.resolver.receiveNameAnswer(now, source, &header, payload, output)
	case geneve.ControlHealthQuery:
		r.answerHealthQuery(now, source, header, payload, output)
	case geneve.ControlPinRelease:
		r.tracker.receivePinRelease(now, &header, payload)
	case controlConnectionsReceived:
		r.tracker.handoffs.receiveAcknowledgement(now, &header, controlLink{r.hostTables, output})
	default:
		if !r.dispatchPayload(now, source, &header, payload, output) && r.mayHoldPayload(now, &header, payload, output) {
			r.holdPayload(now, source, &header, payload)
		}
	}
}

// dispatchPayload handles a data packet or a connection handoff. It returns false, with no effect, if the payload is
// for a binding that the host has not learned yet or whose VM is about to attach.
func (r *receiver) dispatchPayload(now Time, source netip.AddrPort, header *geneve.Header, payload []byte, output Output) bool {
	switch {
	case header.Control == controlConnections:
		return r.tracker.receiveConnections(now, handoffRoute{host: source}, header, payload, output)
	case header.Control == geneve.ControlNone && header.Flags&(geneve.FlagDecided|geneve.ConditionalFlags) != 0:
		return r.receiveFromGateway(now, source, header, payload, output)
	case header.Control == geneve.ControlNone && header.Flags&geneve.FlagDirect != 0:
		return r.receiveDirect(now, source, header, payload, output)
	case header.Control == geneve.ControlNone && header.HopCount > 0 && r.selector.gateways.findGateway(source) != nil:
		r.resendUndecided(now, source, header, payload, output)
	default:
		r.dropOnHost(now, header.TenantID, packet.DropMisdirected)
	}
	return true
}

// receiveFromGateway delivers a packet that a gateway decided at or above the host's applied version, or after the
// host returned it. It returns any other packet to a gateway, unless the binding may still arrive.
func (r *receiver) receiveFromGateway(now Time, gateway netip.AddrPort, header *geneve.Header, payload []byte, output Output) bool {
	p := r.findDestination(header)
	if p == nil {
		departureVersion, hasDeparted := r.findDepartureVersion(header)
		if hasDeparted {
			r.returnAfterDeparture(now, header, payload, departureVersion, output)
		}
		return hasDeparted || header.Balancing != 0 && r.refuseForMissingPort(now, gateway, header, payload, output)
	}
	if p.isAboutToAttach(now) {
		return r.refuseBeforeAttachment(now, gateway, p, header, payload, output)
	}
	if r.tracker.holdsAllPackets(now, p) || header.NeedsTranslation && r.awaitsMapping(p, header, payload) ||
		header.Source.PortID == geneve.ExternalPortID && r.awaitsNATEntry(now, p, *header, payload) {
		return false
	}
	if header.Balancing != 0 {
		if isAccepted, isHandled := r.receiveBalanced(now, gateway, p, header, payload, output); !isAccepted {
			return isHandled
		}
	}
	wasReturned := r.returns.consumeReturnToken(now, header)
	r.selector.queryFenceIfDue(now, output)
	if (header.Version < r.tenants.Find(p.TenantID).version.applied || r.isReportedFenced) && !wasReturned {
		r.returnPacket(now, header, payload, output)
		return true
	}
	var info packet.Info
	if info.Parse(payload) != nil {
		r.dropOnPort(now, p, packet.DropMalformed)
		return true
	}
	if header.NeedsTranslation && !r.translateInbound(now, p, header, &info, payload, output) {
		return true
	}
	if r.recoverPeerTranslation(now, p, header, &info, output) ||
		hasUnknownOpener(header) && !r.judgeUnknownOpener(now, p, header, &info, payload, output) {
		return true
	}
	if rule := p.rules.findByAddress(info.Destination, info.Source, header.Source.PortID); rule != nil {
		rule.receivedBytes += uint64(len(payload))
		r.lastDelivered.rule = rule
	}
	r.deliverPacket(now, p, header, &info, Delivery{Packet: payload, Path: PathGateway}, output)
	if header.Token != 0 && r.lastDelivered.port != nil {
		if report, isDue := r.tracker.getConnections(now, p).BuildOpenerReport(now, &info, header); isDue {
			r.sendDatagram(gateway, &report, nil, output)
		}
	}
	return true
}

// resendUndecided passes a packet that gateway could not decide to another one, if the host has two.
func (r *receiver) resendUndecided(now Time, gateway netip.AddrPort, header *geneve.Header, payload []byte, output Output) {
	var info packet.Info
	switch {
	case info.Parse(payload) != nil:
		r.dropOnHost(now, header.TenantID, packet.DropMalformed)
	case !header.AddHop():
		r.dropOnHost(now, header.TenantID, packet.DropHopLimit)
	default:
		r.tracker.restoreProposal(now, header, payload, &info)
		r.pinDeniedFlow(now, header, &info, payload)
		flowHash := hashFlow(&info)
		if r.selector.gateways.selectGateway(flowHash).address == gateway {
			flowHash ^= 1 << 31
		}
		r.selector.sendToGateway(now, header, [][]byte{payload}, flowHash, output)
	}
}

// receiveDirect delivers a packet that the host's own direct rule for both bindings permits, and returns any other.
// Its result is that of dispatchPayload.
func (r *receiver) receiveDirect(now Time, source netip.AddrPort, header *geneve.Header, payload []byte, output Output) bool {
	var info packet.Info
	if info.Parse(payload) != nil {
		r.dropOnHost(now, header.TenantID, packet.DropMalformed)
		return true
	}
	var rule *directRule
	p := r.findDestination(header)
	if p != nil {
		rule = p.rules.findByAddress(info.Destination, info.Source, header.Source.PortID)
	}
	isConfirmRequested := header.Flags&geneve.FlagConfirm != 0
	traffic := policy.ReadTraffic(header)
	// The permissions of the two hosts differ while a change is on its way to one, which is no reason to end the path.
	isPathAccepted := rule.acceptsFrom(header.Source)
	if isPathAccepted && isConfirmRequested {
		r.selector.answerDirectPacket(source, header, &info, pathConfirm, output)
	}
	if isPathAccepted && p.isAboutToAttach(now) {
		header.Flags &^= geneve.FlagConfirm // The request has been answered.
		return false
	}
	if isPathAccepted && r.checkCoverage(now, rule, traffic) && rule.inbound.Permits(traffic, p.ID) &&
		(header.Balancing == 0 && len(p.Balancers) == 0 || r.admitsDirectPacket(now, p, header, &info, payload)) {
		if r.recoverPeerTranslation(now, p, header, &info, output) {
			return true
		}
		if rule.inbound.DeniesOpening(traffic) {
			header.Flags |= geneve.FlagOpeningDenied
		}
		rule.receivedBytes += uint64(len(payload))
		r.lastDelivered.rule = rule
		r.deliverPacket(now, p, header, &info, Delivery{Packet: payload, Path: PathDirect}, output)
		return true
	}
	if !isPathAccepted && (isConfirmRequested || now-r.lastRejectAt >= minRejectInterval) {
		r.lastRejectAt = now
		r.selector.answerDirectPacket(source, header, &info, pathReject, output)
	}
	if p == nil {
		if departureVersion, hasDeparted := r.findDepartureVersion(header); hasDeparted {
			r.returnAfterDeparture(now, header, payload, departureVersion, output)
			return true
		}
	}
	r.returnPacket(now, header, payload, output)
	return true
}

// isAboutToAttach reports whether the packets for p are held for its VM.
func (p *port) isAboutToAttach(now Time) bool { return !p.isAttached && now < p.learnedAt+holdTimeout }

func (r *receiver) deliverPacket(now Time, p *port, header *geneve.Header, info *packet.Info, delivery Delivery, output Output) {
	if !p.isAttached {
		r.dropOnPort(now, p, packet.DropPortInactive)
		return
	}
	if p.mayTranslate() {
		r.deliverToBackend(now, p, header, info, delivery, output)
	} else if r.tracker.trackInbound(now, p, delivery.Packet, info, header) {
		r.passToGuest(p, header, delivery, output)
	} else {
		r.dropOnPort(now, p, packet.DropFirewall)
	}
}

func (r *receiver) passToGuest(p *port, header *geneve.Header, delivery Delivery, output Output) {
	p.counters.addDeliveries(delivery.Path, 1, len(delivery.Packet))
	r.lastDelivered.port = p
	r.lastDelivered.path = delivery.Path
	delivery.HasValidChecksum = header.Flags&geneve.FlagChecksummed != 0
	output.DeliverPacket(p.ID, delivery)
}

// findDepartureVersion is for a destination binding that is not on the host. If the host knows that the binding ended
// after header.Version, it returns a version without that binding, or 0 for a deleted tenant.
func (r *receiver) findDepartureVersion(header *geneve.Header) (version uint64, hasDeparted bool) {
	record := r.tombstones.Find(header.Destination)
	if record != nil && (record.version == 0 || record.version > header.Version) {
		return record.version, true
	}
	if t := r.tenants.Find(header.TenantID); t != nil && t.sliceVersion > header.Version {
		return t.sliceVersion, true
	}
	return 0, false
}

func (r *receiver) returnAfterDeparture(now Time, header *geneve.Header, payload []byte, departureVersion uint64, output Output) {
	if departureVersion == 0 {
		r.dropOnHost(now, header.TenantID, packet.DropTenantDeleted)
		return
	}
	header.Version = departureVersion
	r.returnPacket(now, header, payload, output)
}

// returnPacket sends a packet that the host must not deliver to a gateway, to be decided again at the host's applied
// version or later.
func (r *receiver) returnPacket(now Time, header *geneve.Header, payload []byte, output Output) {
	if t := r.tenants.Find(header.TenantID); t != nil {
		header.Version = max(header.Version, t.version.applied)
	}
	header.Flags = header.Flags&^(geneve.VerdictFlags|geneve.FlagDirect|geneve.FlagConfirm) | geneve.FlagReturned
	if r.findDestination(header) == nil {
		// The binding may be on another host, whose version check FlagReturned must not bypass.
		header.Destination = geneve.Binding{PortID: header.Destination.PortID}
		if header.Balancing&geneve.Pinned == 0 {
			header.Destination.PortID = 0
		}
	}
	var info packet.Info
	switch {
	case info.Parse(payload) != nil:
		r.dropOnHost(now, header.TenantID, packet.DropMalformed)
	case !header.AddHop():
		r.dropOnHost(now, header.TenantID, packet.DropHopLimit)
	case !r.returns.admit(now, header):
		r.dropOnHost(now, header.TenantID, packet.DropReturnLimit)
	case !r.selector.sendToGateway(now, header, [][]byte{payload}, hashFlow(&info), output):
		r.dropOnHost(now, header.TenantID, packet.DropNoGateway)
	default:
		r.counters.events[counterReturned]++
	}
}
