package checker

// A client on the outside has no host that pins its backend. Its TCP connection is found again by its backend's entry, and its
// UDP flow takes the first choice among the available backends.

import (
	"fmt"
	"slices"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/history"
)

// verifyPublicBackends is verifyPins for a flow from the outside.
func (f *flowVerifier) verifyPublicBackends(t *tenant) {
	answer := f.findFirstAnswer()
	var pins []pin
	var previous *history.Delivery
	for index := range f.trace.Deliveries {
		request := &f.trace.Deliveries[index]
		balancer := f.findBalancerAt(t, t.getNewestVersion(request.Send.Time))
		switch {
		case request.Send.Reply || balancer == nil || t.unknownTime <= request.Time:
		case !f.flow.Handshake:
			if previous != nil && previous.Receiver.PortID != request.Receiver.PortID {
				f.verifyFirstChoice(t, balancer, previous, request)
			}
			previous = request
		case answer == nil:
		case request.Send.Time <= answer.Time:
			// The simulated segments have no sequence numbers, so each backend that has received a SYN can take them.
			pins = append(pins, pin{request.Receiver.PortID, answer.Time, f.findOldestVersion(t, request.Receiver.Host, request.Send.Time)})
			f.pinChanges = []pinChange{{answer.Time, pins}}
		case len(pins) > 0 && len(f.applyRequest(t, balancer, pins, request)) == 0:
			return // A real guest would reset the connection.
		}
	}
}

// verifyFirstChoice judges two consecutive datagrams that have reached different backends.
func (f *flowVerifier) verifyFirstChoice(t *tenant, balancer *balancerState, previous, next *history.Delivery) {
	during := period{previous.Send.Time, max(previous.Time, next.Time)}
	if !f.canAvailabilityChange(t, balancer, previous.Receiver.PortID, during) && !f.canAvailabilityChange(t, balancer, next.Receiver.PortID, during) {
		f.addViolation(PromiseDelivery, &next.Send, func() string {
			return fmt.Sprintf("%s, but its flow had another backend of load balancer %q, and neither has changed: request %s",
				describeDelivery(next), balancer.name, describeNeighbor(previous))
		})
	}
}

// canAvailabilityChange reports whether a write or a fault can make the port start or stop taking new flows during the period.
func (f *flowVerifier) canAvailabilityChange(t *tenant, balancer *balancerState, portID uint64, during period) bool {
	first, last := f.getVersionInForce(t, during.startTime-backendFailoverTime), t.getNewestVersion(during.endTime)
	initial := findPort(t.ports[portID], first, new(uint64(noEnd)))
	return !balancer.contains(first) || !balancer.hasBackend(initial) || initial.isDraining || f.canSeemFailed(balancer, initial.host, during) ||
		findPort(t.ports[portID], last, new(uint64(noEnd))) == nil ||
		slices.ContainsFunc(t.ports[portID], func(port *portState) bool {
			return first < port.from && port.from <= last && (!balancer.hasBackend(port) || port.isDraining || port.host != initial.host)
		})
}

// canBeFirstChoice reports whether a datagram from the outside that is in transit during the period can go to backend. It is true
// for the requests of other flows.
func (f *flowVerifier) canBeFirstChoice(t *tenant, balancer *balancerState, backend *portState, during period) bool {
	if !balancer.isPublic || f.flow.Handshake {
		return true
	}
	var previous *history.Delivery
	for index := range f.trace.Deliveries {
		if request := &f.trace.Deliveries[index]; !request.Send.Reply && request.Send.Time < during.startTime {
			previous = request
		}
	}
	if previous == nil || previous.Receiver.PortID == backend.id {
		return true
	}
	// A backend that was available to the previous datagram follows its receiver in the flow's order.
	return f.canAvailabilityChange(t, balancer, previous.Receiver.PortID, period{previous.Send.Time, during.endTime}) ||
		f.canAvailabilityChange(t, balancer, backend.id, period{previous.Send.Time, previous.Time})
}

// canLoseAttempt reports whether a segment from the outside can be lost while it tries backend, which does not have its connection.
// Gateways stop trying a silent host, until it answers again.
func (f *flowVerifier) canLoseAttempt(balancer *balancerState, backend *portState, during period) bool {
	return balancer.isPublic && f.faults.canHostDrop(backend.host, during.startTime, during.endTime) &&
		!f.hasHostFailed(balancer, backend.host, during) && f.faults.hasHostFault(backend.host, func(candidate *fault) bool {
		return candidate.isLossy() && candidate.affects(simv1.Plane_PLANE_DATA) &&
			candidate.overlaps(during.startTime-recoveryTime, during.endTime+faultLeadTime) &&
			(!candidate.silencesHost() || during.startTime < candidate.startTime+backendFailoverTime)
	})
}
