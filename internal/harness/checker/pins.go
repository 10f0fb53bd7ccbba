package checker

// An answered connection must keep its backend. The history does not always show which backend the client's host has pinned,
// so this file follows the set of possible pins through the flow's requests and replies.

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"fathom.example/fathom/internal/harness/history"
)

// pin is a backend that a connection may be bound to.
type pin struct {
	portID uint64
	// time is when the client received the answer.
	time int64
	// version is the lowest one by which the port can have received the answered request.
	version uint64
}

// pinChange holds the possible pins of the requests that are sent after time. A connection without any is not bound.
type pinChange struct {
	time int64
	pins []pin
}

// findPins returns the possible pins of a request that is sent at sendTime.
func (f *flowVerifier) findPins(sendTime int64) []pin {
	if index := sort.Search(len(f.pinChanges), func(i int) bool { return f.pinChanges[i].time >= sendTime }); index > 0 {
		return f.pinChanges[index-1].pins
	}
	return nil
}

// getClientTime returns when the client sent a request, or received a reply.
func getClientTime(delivery *history.Delivery) int64 {
	if delivery.Send.Reply {
		return delivery.Time
	}
	return delivery.Send.Time
}

// verifyPins fills f.pinChanges, and reports each request that no possible pin explains.
func (f *flowVerifier) verifyPins(t *tenant) {
	deliveries := f.trace.Deliveries
	var indexes []int
	for index := range deliveries {
		if deliveries[index].Send.Hop == 0 && deliveries[index].Time < t.unknownTime {
			indexes = append(indexes, index)
		}
	}
	slices.SortStableFunc(indexes, func(a, b int) int {
		return cmp.Or(cmp.Compare(getClientTime(&deliveries[a]), getClientTime(&deliveries[b])),
			cmp.Compare(getDirection(&deliveries[a].Send), getDirection(&deliveries[b].Send)))
	})
	var pins []pin
	for _, index := range indexes {
		delivery := &deliveries[index]
		balancer := f.findBalancerAt(t, t.getNewestVersion(delivery.Send.Time))
		if balancer == nil {
			continue
		}
		var next []pin
		if delivery.Send.Reply {
			next = f.applyAnswer(t, balancer, pins, delivery, f.findRequestTime(index))
		} else if next = f.applyRequest(t, balancer, pins, delivery); len(pins) > 0 && len(next) == 0 && f.flow.Handshake {
			return // A real guest would reset the connection.
		}
		if !slices.Equal(pins, next) {
			pins, f.pinChanges = next, append(f.pinChanges, pinChange{getClientTime(delivery), next})
		}
	}
}

// findRequestTime returns the send time of the request of the reply at replyIndex, or the reply's if that was not recorded.
func (f *flowVerifier) findRequestTime(replyIndex int) int64 {
	reply := &f.trace.Deliveries[replyIndex].Send
	for index := replyIndex - 1; index >= 0 && f.trace.Deliveries[index].Send.Sequence == reply.Sequence; index-- {
		if request := &f.trace.Deliveries[index].Send; !request.Reply {
			return request.Time
		}
	}
	return reply.Time
}

// applyRequest returns the pins that explain the receiver of request. It adds a violation if none does.
func (f *flowVerifier) applyRequest(t *tenant, balancer *balancerState, pins []pin, request *history.Delivery) []pin {
	remaining := slices.DeleteFunc(slices.Clone(pins), func(candidate pin) bool {
		return candidate.portID != request.Receiver.PortID && !f.canLeaveBackend(t, balancer, candidate, period{request.Send.Time, request.Time})
	})
	if len(pins) > 0 && len(remaining) == 0 {
		f.addViolation(PromiseDelivery, &request.Send, func() string {
			return fmt.Sprintf("%s, but its connection belongs to another backend of load balancer %q: port %d, whose answer arrived at %s",
				describeDelivery(request), balancer.name, pins[0].portID, formatTime(pins[0].time))
		})
	}
	return remaining
}

// applyAnswer returns the possible pins after the client has received reply, whose request was sent at requestTime.
func (f *flowVerifier) applyAnswer(t *tenant, balancer *balancerState, pins []pin, reply *history.Delivery, requestTime int64) (next []pin) {
	backend := reply.Send.Sender
	clientVersion := f.findOldestVersion(t, f.flow.Host, requestTime)
	answer := pin{backend.PortID, reply.Time, max(clientVersion, f.findOldestVersion(t, backend.Host, requestTime))}
	isBinding := len(pins) == 0
	for _, current := range pins {
		switch {
		case current.portID == answer.portID:
			if !f.flow.Handshake { // The flow continues if its backend is removed and added again.
				current.version = max(current.version, clientVersion)
				isBinding = isBinding || f.faults.hasLostDisk(f.flow.Host, current.time, reply.Time)
			}
		case current.time == reply.Time: // The history does not have the order of the replies in one batch.
			isBinding = true
		case !f.flow.Handshake && f.canLeaveBackend(t, balancer, current, period{max(requestTime, current.time), reply.Time}):
			isBinding = true
			if requestTime > current.time { // Otherwise the answer is late, and need not bind.
				continue
			}
		}
		next = append(next, current)
	}
	if !isBinding {
		return next
	}
	if index := slices.IndexFunc(next, func(other pin) bool { return other.portID == answer.portID }); index >= 0 {
		next[index].time = answer.time
		return next
	}
	return append(next, answer)
}

// canLeaveBackend reports whether a request that is in transit during the period may reach another backend than that of bound.
func (f *flowVerifier) canLeaveBackend(t *tenant, balancer *balancerState, bound pin, during period) bool {
	if f.wasRemoved(t, balancer, bound, during.endTime) {
		return true
	}
	hasLostPin := f.faults.hasLostDisk(f.flow.Host, bound.time, during.endTime)
	first, last := max(bound.version, f.findOldestVersion(t, f.flow.Host, during.startTime)), t.getNewestVersion(during.endTime)
	canSeemFailed := slices.ContainsFunc(t.ports[bound.portID], func(port *portState) bool {
		return port.from <= last && first < port.to && f.canSeemFailed(balancer, port.host, during)
	})
	if f.flow.Handshake {
		return hasLostPin && canSeemFailed
	}
	return hasLostPin || canSeemFailed
}

// wasRemoved reports whether the port of bound can have ceased to be a backend between its answered request and endTime.
func (f *flowVerifier) wasRemoved(t *tenant, balancer *balancerState, bound pin, endTime int64) bool {
	last, states := t.getNewestVersion(endTime), t.ports[bound.portID]
	return balancer.to <= last || slices.ContainsFunc(states, func(port *portState) bool {
		return bound.version < port.to && port.to <= last && balancer.hasBackend(port) &&
			!balancer.hasBackend(findPort(states, port.to, new(uint64(noEnd))))
	})
}
