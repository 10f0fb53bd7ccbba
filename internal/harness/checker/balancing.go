package checker

// The verdict of a packet for a load balancer is a set of backends. This file judges the choice among them: a new connection
// avoids those that have failed or are draining. Health comes from the fault schedule alone.

import (
	"fmt"
	"slices"
	"time"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/history"
)

// backendFailoverTime is how long a change of a backend's health may take to apply.
const backendFailoverTime = int64(3 * time.Second)

// findBalancerAt returns the load balancer of the flow's requests at version, or nil.
func (f *flowVerifier) findBalancerAt(t *tenant, version uint64) *balancerState {
	if f.flow.Host == history.OutsideHost {
		return t.findPublicBalancer(f.flow.destination, f.flow.request, version, new(uint64(noEnd)))
	}
	_, balancer := t.findDestination(f.flow.destination, f.flow.request, version, new(uint64(noEnd)))
	return balancer
}

// getVersionInForce returns the version that binds a packet that is sent at sendTime, or 1.
func (f *flowVerifier) getVersionInForce(t *tenant, sendTime int64) uint64 {
	return max(1, t.versionsInForce.findLastBefore(sendTime-f.sources.findSource(f.flow.Host).getClockError(sendTime)).version)
}

// findOldestBackendVersion returns the lowest version by which a packet from the outside can have reached its backend.
func (f *flowVerifier) findOldestBackendVersion(t *tenant, sendTime int64) uint64 {
	inForce, pins := f.getVersionInForce(t, sendTime), f.findPins(sendTime)
	if len(pins) != 1 || !f.flow.Handshake {
		return inForce
	}
	if backend := findPort(t.ports[pins[0].portID], t.getNewestVersion(sendTime), new(uint64(noEnd))); backend != nil {
		return max(inForce, f.findOldestVersion(t, backend.host, sendTime))
	}
	return inForce
}

// hasHostFailed reports whether the backends on host have been dead or unhealthy from backendFailoverTime before during to its end.
func (f *flowVerifier) hasHostFailed(balancer *balancerState, host uint32, during period) bool {
	covers := func(candidate *fault) bool {
		return candidate.startTime+backendFailoverTime <= during.startTime && during.endTime+faultLeadTime <= candidate.endTime
	}
	return balancer.hasHealthCheck && hasFault(f.faults.failedChecks[host], covers) ||
		hasFault(f.faults.byHost[host], func(candidate *fault) bool { return candidate.silencesHost() && covers(candidate) })
}

// canSeemFailed reports whether a fault may make gateways avoid the backends on host during the period.
func (f *flowVerifier) canSeemFailed(balancer *balancerState, host uint32, during period) bool {
	isRecent := func(candidate *fault) bool {
		return candidate.overlaps(during.startTime-backendFailoverTime, during.endTime)
	}
	return balancer.hasHealthCheck && hasFault(f.faults.failedChecks[host], isRecent) ||
		f.faults.hasHostFault(host, func(candidate *fault) bool {
			return candidate.affects(simv1.Plane_PLANE_DATA) && candidate.kind != simv1.FaultKind_FAULT_KIND_DUPLICATION &&
				!candidate.isMeasuredDelay() && isRecent(candidate)
		})
}

// isNewlyBound reports whether backend was booted or moved within backendFailoverTime before the given time.
func (t *tenant) isNewlyBound(backend *portState, at int64) bool {
	return t.commits[backend.boundVersion-1].returnTime+backendFailoverTime > at
}

// hasAvailableBackend reports whether some backend was certainly able to take a new connection during the period.
func (f *flowVerifier) hasAvailableBackend(t *tenant, balancer *balancerState, during period) bool {
	first, last := f.getVersionInForce(t, during.startTime-backendFailoverTime), t.getNewestVersion(during.endTime)
	return balancer.contains(first) && slices.ContainsFunc(t.listBackends(balancer, first, new(uint64(noEnd))), func(port *portState) bool {
		return port.contains(last) && !port.isDraining && !t.isNewlyBound(port, during.startTime) && !f.canSeemFailed(balancer, port.host, during)
	})
}

// isDrainingThroughout reports whether the port is draining in every version that can apply during the period.
func (f *flowVerifier) isDrainingThroughout(t *tenant, portID uint64, during period) bool {
	first, last := f.getVersionInForce(t, during.startTime), t.getNewestVersion(during.endTime)
	return !slices.ContainsFunc(t.ports[portID], func(port *portState) bool { return port.from <= last && first < port.to && !port.isDraining })
}

// verifyBalancing judges the backends that have received the flow's requests.
func (f *flowVerifier) verifyBalancing() {
	t := f.tenants[f.trace.TenantID]
	if t == nil || len(t.balancers) == 0 || f.flow.DestinationCount > 1 {
		return
	}
	if f.flow.Host == history.OutsideHost {
		f.verifyPublicBackends(t)
	} else {
		f.verifyPins(t)
	}
	isOpening := true
	for index := range f.trace.Deliveries {
		delivery := &f.trace.Deliveries[index]
		if delivery.Send.Reply || delivery.Send.Hop > 0 || t.unknownTime <= delivery.Time {
			continue
		}
		switch balancer := f.findBalancerAt(t, t.getNewestVersion(delivery.Send.Time)); {
		case balancer == nil:
		case isOpening:
			isOpening = false
			f.verifyOpening(t, balancer, delivery)
		case !f.flow.Handshake:
			f.verifyBackendHealth(t, balancer, delivery)
		}
	}
}

func (f *flowVerifier) verifyOpening(t *tenant, balancer *balancerState, delivery *history.Delivery) {
	during := period{delivery.Send.Time, delivery.Time}
	f.findings.BalancedConnectionCount++
	if !f.hasAvailableBackend(t, balancer, during) {
		return // The load balancer may fail open.
	}
	if slices.ContainsFunc(t.listBackends(balancer, t.getNewestVersion(during.startTime), new(uint64(noEnd))), func(port *portState) bool {
		return f.hasHostFailed(balancer, port.host, during) || f.isDrainingThroughout(t, port.id, during)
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
	if f.hasHostFailed(balancer, delivery.Receiver.Host, during) && f.hasAvailableBackend(t, balancer, during) &&
		!f.isFollowingMove(t, delivery.Receiver.PortID, during) {
		f.addViolation(PromiseDelivery, &delivery.Send, func() string {
			return fmt.Sprintf("%s, which failed over %s earlier, although load balancer %q has a healthy backend",
				describeDelivery(delivery), time.Duration(backendFailoverTime), balancer.name)
		})
	}
}

// isFollowingMove reports whether the flow may be pinned to a port that has just moved. On a failed host, that fails with the move.
func (f *flowVerifier) isFollowingMove(t *tenant, portID uint64, during period) bool {
	last := t.getNewestVersion(during.endTime)
	return slices.ContainsFunc(f.findPins(during.startTime), func(bound pin) bool { return bound.portID == portID }) &&
		slices.ContainsFunc(t.ports[portID], func(port *portState) bool {
			return port.moved && port.from <= last && t.isNewlyBound(port, during.startTime)
		})
}

// selectLosingBackend completes q for a lost request, if that is for a load balancer in the versions from first. Among the
// backends that can have been chosen, it selects one that explains the loss if there is one.
func (f *flowVerifier) selectLosingBackend(t *tenant, q *question, send *history.Send, first uint64) {
	during, atSend := period{send.Time, send.Time + maxTransitTime}, period{send.Time, send.Time}
	first = max(first, 1)
	last := max(first, t.getNewestVersion(during.endTime))
	balancer := f.findBalancerAt(t, last)
	if balancer == nil {
		return
	}
	pins := f.findPins(send.Time)
	if f.flow.Handshake && slices.ContainsFunc(pins, func(bound pin) bool { return f.wasRemoved(t, balancer, bound, during.endTime) }) {
		return // The connection has ended, even if the port is a backend again. Without a backendPortID, no version delivers q.
	}
	q.canChangeBackend = len(pins) == 0 ||
		!f.flow.Handshake && slices.ContainsFunc(pins, func(bound pin) bool { return f.canLeaveBackend(t, balancer, bound, during) })
	canAvoidFailed := q.canChangeBackend && f.hasAvailableBackend(t, balancer, during)
	for version := first; version <= last; {
		until := uint64(noEnd)
		for _, backend := range t.listBackends(balancer, version, &until) {
			isPinned := slices.ContainsFunc(pins, func(bound pin) bool { return bound.portID == backend.id })
			if !q.canChangeBackend && !isPinned && !f.canLoseAttempt(balancer, backend, atSend) || !f.canBeFirstChoice(t, balancer, backend, during) ||
				canAvoidFailed && f.hasHostFailed(balancer, backend.host, atSend) && !f.isFollowingMove(t, backend.id, during) {
				continue
			}
			if q.backendPortID = backend.id; f.canBackendDrop(t, q, backend, atSend, first, last) {
				return
			}
		}
		version = until
	}
}

// canBackendDrop reports whether the firewall, a fault of its host or its boot explains the loss of a request for backend.
func (f *flowVerifier) canBackendDrop(t *tenant, q *question, backend *portState, during period, first, last uint64) bool {
	_, isDenied := f.findVerdict(t, q, first, last, func(v verdict) bool { return v.receiver == nil })
	return isDenied || f.faults.canHostDrop(backend.host, during.startTime, during.endTime) ||
		f.faults.canDirectPathDrop(backend.host, during.startTime, during.endTime) ||
		f.findReceiverExemption(&lostPacket{tenant: t, sendTime: during.startTime, arrivalTime: during.endTime}, backend) != ""
}

// recordHoldingBackend finds the host that can have held a late request of a public TCP connection whose backend was removed. Such
// a request tries every backend, and one that has moved to a host without a session holds it. A real client would have had a reset.
func (f *flowVerifier) recordHoldingBackend(t *tenant, delivery *history.Delivery) {
	send := &delivery.Send
	if send.Reply || !f.flow.Handshake || delivery.Time-send.Time <= maxTransitTime/2 {
		return
	}
	version := t.getNewestVersion(send.Time)
	balancer := f.findBalancerAt(t, version)
	if balancer == nil || !balancer.isPublic ||
		!slices.ContainsFunc(f.findPins(send.Time), func(bound pin) bool { return f.wasRemoved(t, balancer, bound, send.Time) }) {
		return
	}
	for _, backend := range t.listBackends(balancer, version, new(uint64(noEnd))) {
		if !f.faults.isReachable(backend.host, send.Time, delivery.Time) {
			f.setHoldingHost(send, backend.host)
		}
	}
}
