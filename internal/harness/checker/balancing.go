package checker

// The verdict of a packet for a load balancer is a set of backends. This file judges the choice among them: a connection keeps
// its backend, and a new one avoids those that have failed or are draining. Health comes from the fault schedule alone.

import (
	"fmt"
	"slices"
	"time"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/history"
)

const (
	// backendFailoverTime is how long a change of a backend's health may take to apply.
	backendFailoverTime = int64(3 * time.Second)
	// pinHoldTime is how long after a flow has got a backend the answers of another one need not bind it. The promise is 1 s,
	// by a coarse clock.
	pinHoldTime = int64(1100 * time.Millisecond)
)

// findBalancerAt returns the load balancer of the flow's requests at version, or nil.
func (f *flowVerifier) findBalancerAt(t *tenant, version uint64) *balancerState {
	_, balancer := t.findDestination(f.flow.destination, f.flow.request, version, new(uint64(noEnd)))
	return balancer
}

// getVersionInForce returns the version that binds a packet that is sent at sendTime, or 1.
func (f *flowVerifier) getVersionInForce(t *tenant, sendTime int64) uint64 {
	return max(1, t.versionsInForce.findLastBefore(sendTime-f.sources.findSource(f.flow.Host).getClockError(sendTime)).version)
}

// hasFailed reports whether the port has been a dead or unhealthy backend from backendFailoverTime before during to its end.
// A port that is added or moved to a failed host fails at that time.
func (f *flowVerifier) hasFailed(t *tenant, balancer *balancerState, portID uint64, during period) bool {
	// A dead host may keep every wait from succeeding, so the versions count from their writes.
	first, last := t.getNewestVersion(during.startTime-backendFailoverTime), t.getNewestVersion(during.endTime)
	if first == 0 || t.commits[first-1].returnTime+backendFailoverTime > during.startTime {
		first = f.getVersionInForce(t, during.startTime-backendFailoverTime)
	}
	backend := findPort(t.ports[portID], first, new(uint64(noEnd)))
	if backend == nil || slices.ContainsFunc(t.ports[portID], func(port *portState) bool {
		return port.from <= last && first < port.to && (port.boundVersion != backend.boundVersion || !balancer.hasBackend(port))
	}) {
		return false
	}
	host := backend.host
	covers := func(candidate *fault) bool {
		return candidate.startTime+backendFailoverTime <= during.startTime && during.endTime+faultLeadTime <= candidate.endTime
	}
	return balancer.hasHealthCheck && hasFault(f.faults.failedChecks[host], covers) ||
		hasFault(f.faults.byHost[host], func(candidate *fault) bool {
			return (candidate.kind == simv1.FaultKind_FAULT_KIND_KILL || candidate.kind == simv1.FaultKind_FAULT_KIND_PAUSE) && covers(candidate)
		})
}

// canSeemUnhealthy reports whether a fault or a recent binding may make gateways avoid backend during the period.
func (f *flowVerifier) canSeemUnhealthy(t *tenant, backend *portState, during period) bool {
	isRecent := func(candidate *fault) bool {
		return candidate.overlaps(during.startTime-backendFailoverTime, during.endTime)
	}
	return hasFault(f.faults.failedChecks[backend.host], isRecent) || f.faults.hasHostFault(backend.host, isRecent) ||
		t.commits[backend.boundVersion-1].returnTime+backendFailoverTime > during.startTime
}

// hasAvailableBackend reports whether some backend was certainly able to take a new connection during the period.
func (f *flowVerifier) hasAvailableBackend(t *tenant, balancer *balancerState, during period) bool {
	first, last := f.getVersionInForce(t, during.startTime-backendFailoverTime), t.getNewestVersion(during.endTime)
	return balancer.contains(first) && slices.ContainsFunc(t.listBackends(balancer, first, new(uint64(noEnd))), func(port *portState) bool {
		return port.contains(last) && !port.isDraining && !f.canSeemUnhealthy(t, port, during)
	})
}

// isDrainingThroughout reports whether the port is draining in every version that can apply during the period.
func (f *flowVerifier) isDrainingThroughout(t *tenant, portID uint64, during period) bool {
	first, last := f.getVersionInForce(t, during.startTime), t.getNewestVersion(during.endTime)
	return !slices.ContainsFunc(t.ports[portID], func(port *portState) bool { return port.from <= last && first < port.to && !port.isDraining })
}

// wasRemoved reports whether the port ceased to be a backend in a version that can have come into force during the period.
func (f *flowVerifier) wasRemoved(t *tenant, balancer *balancerState, portID uint64, during period) bool {
	first, last := f.getVersionInForce(t, during.startTime), t.getNewestVersion(during.endTime)
	return balancer.to <= last || slices.ContainsFunc(t.ports[portID], func(port *portState) bool {
		return first < port.to && port.to <= last && balancer.hasBackend(port) &&
			!balancer.hasBackend(findPort(t.ports[portID], port.to, new(uint64(noEnd))))
	})
}

// verifyBalancing judges the backends that have received the flow's requests.
func (f *flowVerifier) verifyBalancing() {
	t := f.tenants[f.trace.TenantID]
	if t == nil || len(t.balancers) == 0 || f.flow.DestinationCount > 1 {
		return
	}
	var previous *history.Delivery
	// firstAnswered is the request of the first reply that the client has received, at answerTime. It is nil if one batch had the
	// replies of two backends, because the history does not have their order.
	firstAnswered, answerTime := previous, int64(endless)
	for index := range f.trace.Deliveries {
		delivery := &f.trace.Deliveries[index]
		if delivery.Send.Reply {
			if delivery.Time < answerTime && previous != nil && previous.Receiver == delivery.Send.Sender {
				firstAnswered, answerTime = previous, delivery.Time
			} else if delivery.Time == answerTime && firstAnswered != nil && firstAnswered.Receiver != delivery.Send.Sender {
				firstAnswered = nil
			}
			continue
		}
		balancer := f.findBalancerAt(t, t.getNewestVersion(delivery.Send.Time))
		if delivery.Send.Hop > 0 || balancer == nil || t.unknownTime <= delivery.Time {
			continue
		}
		if previous == nil {
			f.verifyOpening(t, balancer, delivery)
		} else if !f.flow.Handshake {
			f.verifyBackendHealth(t, balancer, delivery)
		}
		switch {
		case previous != nil && previous.Receiver.PortID != delivery.Receiver.PortID && f.isBoundToReceiver(previous, index):
			f.verifyBackendChange(t, balancer, previous, delivery)
		case f.flow.Handshake && firstAnswered != nil && delivery.Send.Time > answerTime+transitionWindow &&
			firstAnswered.Receiver.PortID != delivery.Receiver.PortID:
			f.verifyBackendChange(t, balancer, firstAnswered, delivery) // No earlier request after the answer has reached its sender.
		default:
			previous = delivery
			continue
		}
		if f.flow.Handshake {
			return // A real guest would reset the connection.
		}
		previous = delivery
	}
}

// isBoundToReceiver reports whether request, which precedes deliveryIndex, was sent while its connection had that backend.
func (f *flowVerifier) isBoundToReceiver(request *history.Delivery, deliveryIndex int) bool {
	answer := f.findPinningReply(&request.Send, deliveryIndex)
	return answer != nil && answer.Send.Sender.PortID == request.Receiver.PortID
}

func (f *flowVerifier) verifyOpening(t *tenant, balancer *balancerState, delivery *history.Delivery) {
	during := period{delivery.Send.Time, delivery.Time}
	f.findings.BalancedConnectionCount++
	if !f.hasAvailableBackend(t, balancer, during) {
		return // The load balancer may fail open.
	}
	if slices.ContainsFunc(t.listBackends(balancer, t.getNewestVersion(during.startTime), new(uint64(noEnd))), func(port *portState) bool {
		return f.hasFailed(t, balancer, port.id, during) || f.isDrainingThroughout(t, port.id, during)
	}) {
		f.findings.AvoidingConnectionCount++
	}
	f.verifyBackendHealth(t, balancer, delivery)
	if f.isDrainingThroughout(t, delivery.Receiver.PortID, during) {
		f.addViolation(PromiseEnforcement, &delivery.Send, func() string {
			return fmt.Sprintf("%s, which is draining in version %d, and opened a connection of load balancer %q",
				describeDelivery(delivery), f.getVersionInForce(t, during.startTime), balancer.name)
		})
	}
}

// verifyBackendHealth is for an opening, and for each packet of a flow that has no handshake.
func (f *flowVerifier) verifyBackendHealth(t *tenant, balancer *balancerState, delivery *history.Delivery) {
	during := period{delivery.Send.Time, delivery.Time}
	if f.hasFailed(t, balancer, delivery.Receiver.PortID, during) && f.hasAvailableBackend(t, balancer, during) {
		f.addViolation(PromiseDelivery, &delivery.Send, func() string {
			return fmt.Sprintf("%s, which failed over %s earlier, although load balancer %q has a healthy backend",
				describeDelivery(delivery), time.Duration(backendFailoverTime), balancer.name)
		})
	}
}

// verifyBackendChange judges two requests of an answered connection that have reached different ports.
func (f *flowVerifier) verifyBackendChange(t *tenant, balancer *balancerState, previous, next *history.Delivery) {
	during := period{previous.Send.Time, max(previous.Time, next.Time)}
	backend := findPort(t.ports[previous.Receiver.PortID], t.getNewestVersion(during.endTime), new(uint64(noEnd)))
	hasClientLostPin := f.faults.hasHostFault(f.flow.Host, func(candidate *fault) bool {
		return (candidate.kind == simv1.FaultKind_FAULT_KIND_KILL || candidate.losesDisk()) && candidate.overlaps(during.startTime, during.endTime)
	})
	switch {
	case f.wasRemoved(t, balancer, previous.Receiver.PortID, during), f.wasRemoved(t, balancer, next.Receiver.PortID, during), backend == nil:
	case (!f.flow.Handshake || hasClientLostPin) && f.canSeemUnhealthy(t, backend, during), !f.flow.Handshake && hasClientLostPin:
	case !f.flow.Handshake && f.faults.canHostDrop(next.Receiver.Host, during.startTime, during.endTime):
		// A host that resumes answers its queued packets, which takes back a flow that had left it.
	default:
		f.addViolation(PromiseDelivery, &next.Send, func() string {
			return fmt.Sprintf("%s, but its connection belongs to another backend of load balancer %q: request %s",
				describeDelivery(next), balancer.name, describeNeighbor(previous))
		})
	}
}

// selectLosingBackend completes q for a lost request, if that is for a load balancer in the versions from first. Unless the
// connection is certain to keep its backend, any one may have been chosen, so it selects one that can explain the loss.
func (f *flowVerifier) selectLosingBackend(t *tenant, q *question, send *history.Send, deliveryIndex int, first uint64) {
	during := period{send.Time, send.Time + maxTransitTime}
	first = max(first, 1)
	last := max(first, t.getNewestVersion(during.endTime))
	balancer := f.findBalancerAt(t, last)
	if balancer == nil {
		return
	}
	if answer := f.findPinningReply(send, deliveryIndex); answer != nil {
		q.backendPortID = answer.Send.Sender.PortID
		if f.flow.Handshake && f.wasRemoved(t, balancer, q.backendPortID, period{answer.Send.Time, during.endTime}) {
			q.backendPortID = 0 // The connection has ended, even if the port is a backend again.
		}
		pinned := findPort(t.ports[q.backendPortID], first, new(uint64(noEnd)))
		if f.flow.Handshake || balancer.hasBackend(pinned) && pinned.contains(last) && !f.canSeemUnhealthy(t, pinned, during) {
			return
		}
	}
	q.canChangeBackend = true
	canAvoidFailed := f.hasAvailableBackend(t, balancer, during)
	for version := first; version <= last; {
		until := uint64(noEnd)
		for _, backend := range t.listBackends(balancer, version, &until) {
			if canAvoidFailed && f.hasFailed(t, balancer, backend.id, period{send.Time, send.Time}) {
				continue
			}
			if q.backendPortID = backend.id; f.canBackendDrop(t, q, backend, period{send.Time, send.Time}, first, last) {
				return
			}
		}
		version = until
	}
}

// findPinningReply returns the reply that has selected the backend of send, or nil. That is the first one that the client has
// received. Without a handshake, another backend's reply replaces it after pinHoldTime.
func (f *flowVerifier) findPinningReply(send *history.Send, deliveryIndex int) (pinning *history.Delivery) {
	for index := range deliveryIndex {
		switch reply := &f.trace.Deliveries[index]; {
		case !reply.Send.Reply || reply.Time >= send.Time:
		case pinning == nil, reply.Time < pinning.Time,
			!f.flow.Handshake && reply.Send.Sender.PortID != pinning.Send.Sender.PortID && reply.Time > pinning.Time+pinHoldTime:
			pinning = reply
		}
	}
	return pinning
}

// canBackendDrop reports whether the firewall, a fault of its host or its boot explains the loss of a request for backend.
func (f *flowVerifier) canBackendDrop(t *tenant, q *question, backend *portState, during period, first, last uint64) bool {
	_, isDenied := f.findVerdict(t, q, first, last, func(v verdict) bool { return v.receiver == nil })
	return isDenied || f.faults.canHostDrop(backend.host, during.startTime, during.endTime) ||
		f.faults.canDirectPathDrop(backend.host, during.startTime, during.endTime) ||
		f.findReceiverExemption(&lostPacket{tenant: t, sendTime: during.startTime, arrivalTime: during.endTime}, backend) != ""
}

// recordHoldingBackend finds the host that can have held a late request of a TCP connection whose backend was removed. Such a
// request tries the other backends, and one that is new on a host without a session holds it. A real client would have had a reset.
func (f *flowVerifier) recordHoldingBackend(t *tenant, delivery *history.Delivery, deliveryIndex int) {
	send := &delivery.Send
	if send.Reply || !f.flow.Handshake || delivery.Time-send.Time <= maxTransitTime/2 {
		return
	}
	version := t.getNewestVersion(send.Time)
	balancer, answer := f.findBalancerAt(t, version), f.findPinningReply(send, deliveryIndex)
	if balancer == nil || answer == nil || !f.wasRemoved(t, balancer, answer.Send.Sender.PortID, period{answer.Send.Time, send.Time}) {
		return
	}
	for _, backend := range t.listBackends(balancer, version, new(uint64(noEnd))) {
		if !f.faults.isReachable(backend.host, send.Time, delivery.Time) {
			f.setHoldingHost(send, backend.host)
		}
	}
}
