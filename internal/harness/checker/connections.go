package checker

import (
	"cmp"
	"net/netip"
	"slices"
	"sort"

	"fathom.example/fathom/internal/harness/history"
)

// connectionKey is the tenant and the 5-tuple of a flow's requests.
type connectionKey struct {
	tenantID            uint64
	source, destination netip.AddrPort
	protocol            uint8
}

func (k connectionKey) reverse() connectionKey {
	k.source, k.destination = k.destination, k.source
	return k
}

func (c *checker) getConnectionKey(flow *flowDefinition) connectionKey {
	return connectionKey{
		tenantID:    c.portTenants[flow.PortId],
		source:      netip.AddrPortFrom(flow.source, flow.reply.port),
		destination: netip.AddrPortFrom(flow.destination, flow.request.port),
		protocol:    flow.request.protocol,
	}
}

// pairFlows finds the flows that are opposite directions of one connection, and puts them in one bucket.
func (c *checker) pairFlows() {
	byKey := make(map[connectionKey][]*flowDefinition, len(c.flows))
	for _, flow := range c.flows {
		key := c.getConnectionKey(flow)
		byKey[key] = append(byKey[key], flow)
	}
	c.openerFlowIDs = map[uint64]uint64{}
	for key, flows := range byKey {
		opposites := byKey[key.reverse()]
		openers := slices.DeleteFunc(slices.Clone(opposites), func(flow *flowDefinition) bool { return !flow.Handshake })
		for _, flow := range flows {
			flow.hasOpposite = len(opposites) > 0
			flow.hasOppositeHandshake = len(openers) > 0
			if len(openers) == 1 && !flow.Handshake {
				flow.opener = openers[0]
				c.openerFlowIDs[flow.Id] = flow.opener.Id
			}
		}
	}
}

// retainRequests keeps the delivered requests of a flow that opens a connection, for judging the server's side.
func (f *flowVerifier) retainRequests() {
	if !f.flow.Handshake || !f.flow.hasOpposite {
		return
	}
	requests := slices.DeleteFunc(slices.Clone(f.trace.Deliveries), func(d history.Delivery) bool {
		return d.Send.Reply
	})
	slices.SortFunc(requests, func(a, b history.Delivery) int { return cmp.Compare(a.Time, b.Time) })
	f.flow.deliveredRequests = requests
}

// findOpenerPort returns the port whose open connection send certainly belongs to, or 0. That is so if the sender
// received a packet of the opening flow before, its hosts have kept its state since, and the opener had not yet closed.
func (f *flowVerifier) findOpenerPort(t *tenant, send *history.Send) uint64 {
	if f.flow.opener == nil || send.Reply || send.Hop > 0 {
		return 0
	}
	requests := f.flow.opener.deliveredRequests
	index := sort.Search(len(requests), func(i int) bool { return requests[i].Time >= send.Time }) - 1
	if index < 0 || requests[index].Receiver.PortID != send.Sender.PortID {
		return 0
	}
	request := &requests[index]
	_, isOpen := history.GetDueTime(f.flow.opener.Flow, request.Send.Sequence+1)
	if !isOpen || f.faults.hasLostDisk(send.Sender.Host, request.Time, send.Time) {
		return 0
	}
	since := period{request.Time, send.Time}
	for _, move := range t.listMoves(send.Sender.PortID, since) {
		if !f.isHandoffComplete(move, since) {
			return 0
		}
	}
	return request.Send.Sender.PortID
}

// canBeTakenForReply reports whether the hosts may rightly treat a delivered request as a reply of the opposite flow.
// After a handshake they know the opener, unless one of them has lost its connections.
func (f *flowVerifier) canBeTakenForReply(t *tenant, delivery *history.Delivery) bool {
	if !f.flow.hasOpposite || delivery.Send.Reply {
		return false
	}
	during := period{f.sources.findSource(f.flow.Host).convertTime(f.flow.StartTime), delivery.Time}
	canHaveLostState := func(end history.Endpoint) bool {
		return f.faults.hasLostDisk(end.Host, during.startTime, during.endTime) ||
			len(t.listMoves(end.PortID, during)) > 0
	}
	return !f.flow.Handshake || f.flow.hasOppositeHandshake ||
		canHaveLostState(delivery.Send.Sender) || canHaveLostState(delivery.Receiver)
}

// portMove is a change of a port's host. A move does not wait for the handoff of the port's connections, so its period
// includes the time limit of that.
type portMove struct {
	period
	hosts [2]uint32
}

// listMoves returns the moves of the port that overlap during.
func (t *tenant) listMoves(portID uint64, during period) (moves []portMove) {
	states := t.ports[portID]
	for index := 1; index < len(states); index++ {
		port := states[index]
		if port.boundVersion != port.from || port.from > uint64(len(t.commits)) {
			continue
		}
		commit := t.commits[port.from-1]
		move := portMove{
			period{commit.earliestTime, commit.returnTime + maxTransitTime}, [2]uint32{states[index-1].host, port.host},
		}
		if during.overlaps(move.startTime, move.endTime) {
			moves = append(moves, move)
		}
	}
	return moves
}

// isHandoffComplete reports whether the connections that a port had at the start of during must have followed move by
// its end. A handoff needs both hosts, their frontends and a gateway.
func (f *flowVerifier) isHandoffComplete(move portMove, during period) bool {
	startTime := move.startTime - reconnectTime
	isConcurrent := func(candidate *fault) bool { return candidate.overlaps(startTime, move.endTime) }
	isDisturbed := func(host uint32) bool {
		return f.faults.hasHostFault(host, isConcurrent) || f.faults.hasLostDisk(host, during.startTime, during.endTime) ||
			f.faults.canHostBeBehind(host, move.startTime, move.endTime)
	}
	return move.endTime < during.endTime && !slices.ContainsFunc(move.hosts[:], isDisturbed) &&
		!hasFault(f.faults.controlPlane, isConcurrent) && !hasFault(f.faults.gateways, isConcurrent)
}
