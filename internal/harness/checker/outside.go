package checker

// This file adapts the judgement of deliveries and losses to the packets from and to the outside.

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sort"
	"time"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/history"
)

// uplinkWithdrawalTime is how long an uplink that is cut from the underlay may announce the pools.
const uplinkWithdrawalTime = int64(4 * time.Second)

// outsideSocket is a simv1.OutsideSocket. remote is a public address, unless the system has failed to translate it.
type outsideSocket struct{ local, remote netip.AddrPort }

// outsideHistory is what relates the packets of the outside to tenants. Its maps are nil in a history without one.
type outsideHistory struct {
	sockets map[uint64]outsideSocket
	// holdings is keyed by getReservedPrefix, and ordered by time.
	holdings map[netip.Prefix][]holding
	// connectionStartTimes holds the start of the first flow of each connection, which a move continues with another flow.
	connectionStartTimes map[connectionKey]int64
	mappingUses          []mappingUse
}

func (c *checker) addSocket(socket *simv1.OutsideSocket) error {
	local, localErr := netip.ParseAddrPort(socket.LocalAddress)
	remote, remoteErr := netip.ParseAddrPort(socket.RemoteAddress)
	if c.sockets == nil {
		c.sockets = map[uint64]outsideSocket{}
	}
	c.sockets[socket.Id] = outsideSocket{local, remote}
	if err := errors.Join(localErr, remoteErr); err != nil {
		return fmt.Errorf("outside socket %d: %w", socket.Id, err)
	}
	return nil
}

func (c *checker) hasOutside() bool { return c.sources.findSource(history.OutsideHost).hostCount > 0 }

func (c *checker) indexConnectionStarts() {
	c.connectionStartTimes = map[connectionKey]int64{}
	for _, flow := range c.flows {
		key, startTime := c.getConnectionKey(flow), c.sources.findSource(flow.Host).convertTime(flow.StartTime)
		if earlier, found := c.connectionStartTimes[key]; !found || startTime < earlier {
			c.connectionStartTimes[key] = startTime
		}
	}
}

// adaptQuestion gives q the addresses of send as they are on the tenant's side of the translation, or as the outside sent them.
func (f *flowVerifier) adaptQuestion(q *question, send *history.Send) {
	peer := q.destination
	if send.Sender.IsOutside() {
		socket := f.sockets[send.Sender.PortID]
		q.senderPortID, q.senderHost = 0, history.OutsideHost
		q.source, q.destination, q.service.port = socket.local.Addr(), socket.remote.Addr(), socket.remote.Port()
		peer = q.source
	} else if t := f.tenants[send.Sender.TenantID]; t != nil && f.flow.Host == history.OutsideHost {
		q.publicSource = q.source
		if states := t.ports[send.Sender.PortID]; len(states) > 0 {
			index := sort.Search(len(states)-1, func(i int) bool { return states[i].to > t.getNewestVersion(send.Time) })
			q.source = states[index].getFirstAddress(q.source)
		}
	}
	q.isPeerPublic = f.holdings[getReservedPrefix(peer)] != nil
}

// isDeliveredOutside reports whether v, the verdict of q, lets the packet of delivery reach its socket of the outside.
func (f *flowVerifier) isDeliveredOutside(v verdict, q *question, delivery *history.Delivery) bool {
	privatePort := f.flow.reply.port
	if delivery.Send.Reply {
		privatePort = f.flow.request.port
	}
	socket := f.sockets[delivery.Receiver.PortID]
	return v.receiver == outsidePort && socket.local == netip.AddrPortFrom(q.destination, q.service.port) &&
		v.access.canTranslate(privatePort, socket.remote)
}

// recordHoldingHost adds send, a packet from the outside with the question q, to FlowTrace.HoldingHosts.
func (f *flowVerifier) recordHoldingHost(t *tenant, q *question, send *history.Send) {
	if receiver := t.decide(q, t.getNewestVersion(send.Time)).receiver; receiver != nil {
		f.setHoldingHost(send, receiver.host)
	}
}

func (f *flowVerifier) setHoldingHost(send *history.Send, host uint32) {
	if f.trace.HoldingHosts == nil {
		f.trace.HoldingHosts = map[uint32]uint32{}
	}
	f.trace.HoldingHosts[send.Sequence] = host
}

// findOldestVersion returns the lowest version by which host may have handled a packet at the given time.
func (c *checker) findOldestVersion(t *tenant, host uint32, at int64) uint64 {
	reported, isCurrent := c.findBindingReport(host, c.sources.findSource(host).getReports(host, t.id), at, at)
	if !isCurrent {
		return reported.version
	}
	return max(reported.version, t.versionsInForce.findLastBefore(at).version)
}

// verifyInboundLoss is verifyLoss for a packet from the outside. It has no source host, so its applicable versions start
// at the report of its destination host.
func (f *flowVerifier) verifyInboundLoss(send *history.Send, deliveryIndex int) {
	q := f.buildQuestion(send, deliveryIndex)
	if t := f.findHolder(q.destination, send.Time); t != nil {
		if f.findBalancerAt(t, t.getNewestVersion(send.Time)) != nil {
			first := f.findOldestBackendVersion(t, send.Time)
			f.selectLosingBackend(t, &q, send, first)
			f.judgeLoss(t, q, send, deliveryIndex, report{send.Time, first}, true)
			return
		}
		if receiver := t.decide(&q, t.getNewestVersion(send.Time)).receiver; receiver != nil {
			f.judgeLoss(t, q, send, deliveryIndex, report{send.Time, f.findOldestVersion(t, receiver.host, send.Time)}, true)
			return
		}
	}
	f.findings.DeniedCount++
}

// isTranslationStable reports whether all versions from first to last permit q with one VM and one access of that VM.
func (f *flowVerifier) isTranslationStable(t *tenant, q question, first, last uint64) bool {
	if q.senderHost != history.OutsideHost {
		q.senderHost = anyHost
	}
	initial := t.decide(&q, first)
	_, differs := f.findVerdict(t, &q, first, last, func(v verdict) bool {
		return v.receiver == nil || v.receiver.id != initial.receiver.id ||
			v.access.selectFamily(q.source) != initial.access.selectFamily(q.source)
	})
	return !differs
}

// getGuest returns the VM of a packet from or to the outside, or false for another packet.
func (p *lostPacket) getGuest() (history.Endpoint, bool) {
	if receiver := p.receivers[0]; p.Sender.IsOutside() {
		return history.Endpoint{TenantID: p.tenant.id, PortID: receiver.id, Host: receiver.host}, true
	}
	return p.Sender, p.receivers[0] == outsidePort
}

// getStatePeriod returns the period for which the VM's host must have kept its state to pass a packet: since the start of
// a TCP connection, or else since the request of a reply can have been sent.
func (f *flowVerifier) getStatePeriod(lost *lostPacket) period {
	during := period{lost.sendTime, lost.arrivalTime}
	if f.flow.request.protocol == protocolTCP {
		during.startTime = f.connectionStartTimes[f.getConnectionKey(f.flow)]
	} else if lost.Reply {
		during.startTime -= maxTransitTime
	}
	return during
}

// findFirstAnswer returns the first reply that the flow's client has received, or nil.
func (f *flowVerifier) findFirstAnswer() (first *history.Delivery) {
	for index := range f.trace.Deliveries {
		if reply := &f.trace.Deliveries[index]; reply.Send.Reply && (first == nil || reply.Time < first.Time) {
			first = reply
		}
	}
	return first
}

// hasConnectionEnded reports whether a change of the tenant has ended the connection with the outside to which lost belongs,
// although its applicable versions, from first to last, permit it. A connection ends with its public address or block.
func (f *flowVerifier) hasConnectionEnded(lost *lostPacket, q question, first, last uint64) bool {
	guest, isOutside := lost.getGuest()
	if !isOutside || lost.Sender.IsOutside() && !lost.Reply && f.flow.request.protocol == protocolUDP {
		return false
	}
	if f.flow.Host == history.OutsideHost && f.flow.Handshake && f.findBalancerAt(lost.tenant, last) == nil {
		if answer := f.findFirstAnswer(); answer != nil && answer.Time < lost.Time && answer.Send.Sender.PortID != guest.PortID {
			return true // A stale uplink and a stale host have opened it to the former port of the address.
		}
	}
	first = min(first, f.findOldestVersion(lost.tenant, guest.Host, f.getStatePeriod(lost).startTime))
	return !f.isTranslationStable(lost.tenant, q, first, last)
}

// canHaveLostConnections reports whether the faults of its hosts can have cost guest a connection during the period.
func (f *flowVerifier) canHaveLostConnections(guest history.Endpoint, during period) bool {
	return f.faults.hasLostDisk(guest.Host, during.startTime, during.endTime) ||
		slices.ContainsFunc(f.tenants[guest.TenantID].listMoves(guest.PortID, during), func(move portMove) bool {
			return !f.isHandoffComplete(move, period{during.startTime, max(during.endTime, move.endTime+1)})
		})
}

// findOutsideExemption returns the reason that excuses the loss only because the packet is from or to the outside, or "".
func (f *flowVerifier) findOutsideExemption(lost *lostPacket) string {
	guest, isOutside := lost.getGuest()
	needsState := lost.Reply || f.flow.request.protocol == protocolTCP
	switch {
	case !isOutside:
		return ""
	case needsState && f.canHaveLostConnections(guest, f.getStatePeriod(lost)):
		return exemptHostFault
	case lost.Sender.IsOutside() && slices.ContainsFunc(lost.receivers, func(port *portState) bool { return f.canLackAccess(port, lost) }):
		return exemptHostUnreachable
	case f.canUplinkHaveDropped(lost):
		return exemptUplinkFault
	}
	return ""
}

// canLackAccess reports whether a fault may have kept the public addresses or the block of receiver from its host.
func (f *flowVerifier) canLackAccess(receiver *portState, lost *lostPacket) bool {
	t, family := lost.tenant, lost.question.destination
	known := findPort(t.ports[receiver.id], f.findOldestVersion(t, receiver.host, lost.sendTime), new(uint64))
	return f.canBeBehind(receiver.host, lost) && (known == nil || known.access.selectFamily(family) != receiver.access.selectFamily(family))
}

// canUplinkHaveDropped reports whether the faults of uplinks explain the loss.
func (f *flowVerifier) canUplinkHaveDropped(lost *lostPacket) bool {
	// An outbound packet may pass between two gateways, so it also needs their traffic with each other.
	if !lost.Sender.IsOutside() && hasFault(f.faults.gateways, func(candidate *fault) bool {
		return candidate.kind == simv1.FaultKind_FAULT_KIND_PARTITION &&
			(len(candidate.peerRoles) == 0 || slices.Contains(candidate.peerRoles, simv1.Role_ROLE_GATEWAY)) &&
			period{candidate.startTime, candidate.startTime + gatewayFailoverTime}.overlaps(lost.sendTime, lost.arrivalTime+faultLeadTime)
	}) {
		return true
	}
	uplinkCount := f.sources.findSource(history.OutsideHost).hostCount - 1
	var failedCount uint32
	for number := uint32(1); number <= uplinkCount; number++ {
		name := fmt.Sprint("gateway-", number)
		isFailed := false
		for _, candidate := range f.faults.gateways {
			if !candidate.isLossy() || candidate.isStall() || !slices.Contains(candidate.targets, name) ||
				!candidate.overlaps(lost.sendTime-recoveryTime, lost.arrivalTime+faultLeadTime) {
				continue
			}
			isFailed = true
			if lost.Sender.Host == history.OutsideHost+number && f.canEntryUplinkDrop(&candidate, lost) {
				return true
			}
		}
		if isFailed {
			failedCount++
		}
	}
	return failedCount == uplinkCount
}

// canEntryUplinkDrop reports whether uplinkFault, a fault of the uplink to which the outside sent lost, explains its loss.
// The harness has no watchdog, so a paused uplink stays announced. One that only lacks changes must deliver the packets that
// no change has affected.
func (f *flowVerifier) canEntryUplinkDrop(uplinkFault *fault, lost *lostPacket) bool {
	if uplinkFault.affects(simv1.Plane_PLANE_DATA) {
		return uplinkFault.kind == simv1.FaultKind_FAULT_KIND_PAUSE ||
			uplinkFault.kind == simv1.FaultKind_FAULT_KIND_PARTITION && lost.sendTime <= uplinkFault.startTime+uplinkWithdrawalTime
	}
	t, receiver := lost.tenant, lost.receivers[0]
	knownVersion := t.getNewestVersion(uplinkFault.startTime - maxTransitTime)
	return receiver.boundVersion > knownVersion || !f.isTranslationStable(t, lost.question, knownVersion, t.getNewestVersion(lost.arrivalTime))
}
