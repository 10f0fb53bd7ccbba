package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"fathom.example/fathom/internal/harness/history"
)

// mappingUse is a run of consecutive requests of one flow that reached the outside with one source.
type mappingUse struct {
	flow        *flowDefinition
	socketID    uint64
	first, last history.Send
	// A gateway can hold a packet, and so translate it by any version up to its arrival.
	firstArrivalTime, lastArrivalTime int64
}

// retainMappings keeps the sources with which the flow's requests reached the outside.
func (f *flowVerifier) retainMappings() {
	var uses []mappingUse
	for _, delivery := range f.trace.Deliveries {
		if !delivery.Receiver.IsOutside() || delivery.Send.Reply {
			continue
		}
		if len(uses) == 0 || uses[len(uses)-1].socketID != delivery.Receiver.PortID {
			uses = append(uses, mappingUse{flow: f.flow, socketID: delivery.Receiver.PortID, first: delivery.Send, firstArrivalTime: delivery.Time})
		}
		uses[len(uses)-1].last, uses[len(uses)-1].lastArrivalTime = delivery.Send, delivery.Time
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.mappingUses = append(f.mappingUses, uses...)
}

// verifyMappings checks that a connection keeps its source on the outside, and shares it with no other connection of its port.
func (c *checker) verifyMappings() error {
	type mappingKey struct {
		portID, socketID uint64
		protocol         uint8
	}
	// A connection has one mapping per port ID, although another port may take over its private address.
	type portConnection struct {
		connectionKey
		portID uint64
	}
	slices.SortFunc(c.mappingUses, func(a, b mappingUse) int {
		return cmp.Or(cmp.Compare(a.first.Time, b.first.Time), cmp.Compare(a.flow.Id, b.flow.Id), compareSends(&a.first, &b.first))
	})
	lastByConnection, lastByMapping := map[portConnection]mappingUse{}, map[mappingKey]mappingUse{}
	for _, use := range c.mappingUses {
		connection := portConnection{c.getConnectionKey(use.flow), use.flow.PortId}
		mapping := mappingKey{use.flow.PortId, use.socketID, use.flow.request.protocol}
		verifier := &flowVerifier{checker: c, flow: use.flow, trace: &FlowTrace{}, verdicts: map[question]*[]verdict{}}
		addViolation := func(format string, previous mappingUse) {
			c.total.addViolation(PromiseDelivery, use.first.Time, func() string {
				return fmt.Sprintf("%s reached the outside from %s, "+format+" (flow %d from %s on host-%d, last at %s)",
					verifier.describePacket(&use.first), c.sockets[use.socketID].remote, previous.flow.Id,
					c.sockets[previous.socketID].remote, previous.last.Sender.Host, formatTime(previous.last.Time))
			})
		}
		if previous, found := lastByConnection[connection]; found && previous.socketID != use.socketID && verifier.mustKeepMapping(previous, use) {
			addViolation("but its connection had another mapping", previous)
		}
		if previous, found := lastByMapping[mapping]; found && c.getConnectionKey(previous.flow) != connection.connectionKey &&
			use.first.Time < previous.last.Time && verifier.mustKeepMapping(previous, use) {
			addViolation("which another connection was using", previous)
		}
		lastByConnection[connection], lastByMapping[mapping] = use, use
	}
	return nil
}

// maxIdleTime is a pause between two packets that no connection entry expires in.
const maxIdleTime = int64(20 * time.Second)

// mustKeepMapping reports whether no change and no fault can have ended the mapping of previous before next began.
func (f *flowVerifier) mustKeepMapping(previous, next mappingUse) bool {
	t := f.tenants[next.first.Sender.TenantID]
	during := period{min(previous.last.Time, next.first.Time), next.first.Time}
	if t == nil || during.endTime-during.startTime > maxIdleTime || f.canHaveLostConnections(next.first.Sender, during) {
		return false
	}
	first := f.findOldestVersion(t, previous.last.Sender.Host, during.startTime)
	return f.isTranslationStable(t, f.buildQuestion(&next.first, 0), first, t.getNewestVersion(max(previous.lastArrivalTime, next.firstArrivalTime)))
}
