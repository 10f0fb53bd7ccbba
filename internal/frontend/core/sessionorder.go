package core

import (
	"cmp"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
)

// sessionOrder lets a controller find the latest among a host's sessions at different frontends.
// queryv1.SessionRecord describes the fields.
type sessionOrder struct {
	agentProcessID, number uint64
	epoch, mark            uint64
	// The first mark may equal that of an earlier session. isMarkRaised is true once the mark exceeds it.
	isMarkRaised bool
	// While isInheriting is true, the session also lists the rules of a session of another process, which had inheritedMark
	// of inheritedEpoch. hasOwnRules is true once it has had others.
	isInheriting, hasOwnRules     bool
	inheritedEpoch, inheritedMark uint64
	// The acknowledgement of markSequence, unless that is 0, sets the mark to proposedMark of proposedEpoch.
	markSequence, proposedEpoch, proposedMark uint64
}

func makeSessionOrder(hello *sessionv1.Hello) sessionOrder {
	order := sessionOrder{agentProcessID: hello.AgentProcessId, number: hello.SessionNumber, epoch: hello.Epoch, hasOwnRules: len(hello.Flows) > 0}
	if !hello.Restarted {
		order.mark = sumIndexes(hello.Indexes)
	}
	return order
}

func sumIndexes(indexes []uint64) (sum uint64) {
	for _, index := range indexes {
		sum += index
	}
	return sum
}

// getPublishedMark returns a mark above which a session is later than each session whose rules this one lists, or 0.
func (o *sessionOrder) getPublishedMark() (epoch, mark uint64) {
	switch {
	case !o.isInheriting:
	case o.inheritedMark == 0 || o.mark == 0 && o.hasOwnRules:
		return o.epoch, 0
	case o.mark == 0 || cmp.Or(cmp.Compare(o.inheritedEpoch, o.epoch), cmp.Compare(o.inheritedMark, o.mark)) > 0:
		return o.inheritedEpoch, o.inheritedMark
	}
	return o.epoch, o.mark
}

func (o *sessionOrder) hasPublishedMark() bool {
	_, mark := o.getPublishedMark()
	return mark != 0
}

// proposeMark is called after a sequenced update of an active session.
func (t *clearanceTracker) proposeMark(session *Session) {
	f := t.loop.frontend
	order, positions := &session.clearance.sessionOrder, f.state.Positions
	if order.markSequence != 0 && order.proposedEpoch == positions.Epoch || order.isMarkRaised && order.epoch == positions.Epoch {
		return
	}
	order.markSequence, order.proposedEpoch, order.proposedMark = session.sentSequence, positions.Epoch, 0
	if len(f.listUnreadShards(session)) == 0 {
		order.proposedMark = sumIndexes(positions.Indexes)
	}
}

// confirmOrder is called after each acknowledgement, which shows that the agent's process ran after its Hello arrived.
func (t *clearanceTracker) confirmOrder(session *Session) {
	state := &session.clearance
	state.isInheriting, state.hasLostRules = false, false // Both are true only in a listed session, whose record is revised.
	if state.markSequence == 0 || session.acknowledgedSequence < state.markSequence {
		return
	}
	state.markSequence = 0
	if state.epoch != state.proposedEpoch || state.proposedMark > state.mark {
		state.isMarkRaised = state.epoch == state.proposedEpoch && state.mark != 0
		state.epoch, state.mark = state.proposedEpoch, state.proposedMark
		t.changedHostIDs[session.hostID] = true
	}
}
