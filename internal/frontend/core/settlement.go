package core

import (
	"cmp"
	"slices"
	"time"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/model"
)

const (
	// The shared claim is the latest cut that all but 1/lateHostDivisor of the hosts have reached, so one late host
	// delays only the waits that include it. A host whose cut is older than maxSharedCutAge is not counted.
	lateHostDivisor = 100
	maxSharedCutAge = time.Second
)

// cut holds the positions from which the tenants' stable versions were taken at some time. They never change.
type cut struct {
	model.Positions
	// number orders the cuts. usedAt is the last time at which this one was current.
	number uint64
	usedAt time.Duration
	// hostCount is valid during selectSharedCut.
	hostCount int
}

// claim is a queryv1.Claim of one host, with its exceptions. cut is nil if the host has none.
type claim struct {
	cut        *cut
	exceptions []uint64
}

// sessionSettlement says how far a host has come.
type sessionSettlement struct {
	settled claim
	// requiredCutNumber is that of the first cut after the last snapshot of a tenant shard, or 0 once that is settled.
	requiredCutNumber uint64
	// The host is published as covered by the shared claim if isCovered is true, and otherwise with published.
	isPublished bool
	isCovered   bool
	published   claim
	// The acknowledgement of proposedSequence settles the host at proposedCut, which is nil if no update proposes one.
	proposedCut      *cut
	proposedSequence uint64
	proposedTargets  []versionTarget
}

// settle records that the host has saved its ports at reached, and has reported the stable versions at that cut of all
// tenants, except maybe those of targets.
func (s *Session) settle(reached *cut, targets []versionTarget) {
	settled := &s.settlement.settled
	if settled.cut != nil && settled.cut.number > reached.number {
		return
	}
	*settled = claim{cut: reached}
	if reached.number >= s.settlement.requiredCutNumber {
		s.settlement.requiredCutNumber = 0
	}
	for _, target := range targets {
		if entry := target.entry; entry.reportedVersion < target.version {
			settled.exceptions = append(settled.exceptions, entry.tenant.id, entry.reportedVersion)
		}
	}
}

// mayBeAbandoned reports whether the host has acknowledged no update since a snapshot. Until it has saved the snapshot's
// positions, another frontend may send it a port whose creation and deletion the snapshot skipped.
func (s *Session) mayBeAbandoned() bool { return s.settlement.requiredCutNumber != 0 }

func (s *Session) settleByAcknowledgement() {
	state := &s.settlement
	if state.proposedCut != nil && s.acknowledgedSequence >= state.proposedSequence {
		s.settle(state.proposedCut, state.proposedTargets)
		state.proposedCut = nil
		state.proposedTargets = nil
	}
}

// settlementTracker turns the sessions' claims into the queryv1.Settlement messages with which controllers answer waits.
type settlementTracker struct {
	frontend *Frontend
	// current has positions. It is nil only between restartCuts and advanceCut.
	positions model.Positions
	current   *cut
	cutCount  uint64
	// Among the cuts from firstCutNumber on, a later one covers an earlier one.
	firstCutNumber uint64
	// shared is nil while no host is covered.
	shared *cut
}

// restartCuts is called when stable versions may have fallen.
func (t *settlementTracker) restartCuts() {
	t.current = nil
	t.firstCutNumber = t.cutCount + 1
}

// advanceCut is called when the stable versions are up to date.
func (t *settlementTracker) advanceCut(replica model.Positions, stable *stableTracker) {
	if t.positions.Epoch != replica.Epoch || len(t.positions.Indexes) != len(replica.Indexes) {
		t.positions = model.Positions{Epoch: replica.Epoch, Indexes: make([]uint64, len(replica.Indexes))}
		t.restartCuts()
	}
	for shard, index := range replica.Indexes {
		if stable.isKnown {
			index = min(index, stable.positions.Indexes[shard])
		} else {
			index = 0
		}
		if t.positions.Indexes[shard] != index {
			t.positions.Indexes[shard] = index
			t.current = nil
		}
	}
	if t.current == nil {
		t.cutCount++
		t.current = &cut{Positions: t.positions.Clone(), number: t.cutCount, usedAt: t.frontend.now}
	}
}

// proposeByUpdate lets the acknowledgement of the update that was just sent settle its host, unless an earlier one will.
func (t *settlementTracker) proposeByUpdate(session *Session) {
	state := &session.settlement
	if state.proposedCut != nil || session.hasPortChange {
		return
	}
	state.proposedCut = t.current
	state.proposedSequence = session.sentSequence
	for _, element := range session.tenants.Entries() {
		if entry := element.Value; entry.lacksStableVersion() {
			state.proposedTargets = append(state.proposedTargets, versionTarget{entry, entry.tenant.stableVersion})
		}
	}
}

func (t *settlementTracker) canShare(settled claim) bool {
	return settled.cut != nil && settled.cut.number >= t.firstCutNumber && len(settled.exceptions) == 0
}

func (t *settlementTracker) selectSharedCut() *cut {
	var cuts []*cut
	var hostCount int
	for _, loop := range t.frontend.loops {
		for _, session := range loop.sessions.open {
			settled := session.settlement.settled
			if !t.canShare(settled) || t.frontend.now-settled.cut.usedAt > maxSharedCutAge+loop.groups.interval {
				continue
			}
			if settled.cut.hostCount == 0 {
				cuts = append(cuts, settled.cut)
			}
			settled.cut.hostCount++
			hostCount++
		}
	}
	slices.SortFunc(cuts, func(a, b *cut) int { return cmp.Compare(a.number, b.number) })
	var shared *cut
	var lateCount int
	for _, candidate := range cuts {
		if lateCount <= hostCount/lateHostDivisor {
			shared = candidate
		}
		lateCount += candidate.hostCount
		candidate.hostCount = 0
	}
	return shared
}

// PublishSettlement returns what differs from its previous result. The caller calls it after each RunTimers.
func (f *Frontend) PublishSettlement() *queryv1.Settlement {
	t := &f.settlement
	t.current.usedAt = f.now
	t.shared = t.selectSharedCut()
	encoder := newSettlementEncoder(t.shared)
	for _, loop := range f.loops {
		t.publishSessions(&loop.sessions, encoder)
		encoder.message.FenceConfirmations = append(encoder.message.FenceConfirmations, loop.fenceConfirmations...)
		loop.fenceConfirmations = nil
	}
	return encoder.message
}

func (t *settlementTracker) publishSessions(sessions *sessionTable, encoder settlementEncoder) {
	for _, session := range sessions.newlyClosed {
		// A forgotten session must leave the shared claim too.
		if latest := sessions.byHost[session.hostID]; latest == session || latest == nil {
			session.settlement.isPublished = true
			session.settlement.published = session.settlement.settled
			encoder.addSession(session)
		}
	}
	sessions.newlyClosed = nil
	for _, session := range sessions.open {
		state := &session.settlement
		isCovered := t.shared != nil && t.canShare(state.settled) && state.settled.cut.number >= t.shared.number
		if state.isPublished && state.isCovered == isCovered && (isCovered || state.published.equals(state.settled)) {
			continue
		}
		state.isPublished = true
		state.isCovered = isCovered
		state.published = state.settled
		encoder.addSession(session)
	}
}

// DescribeSettlement returns a message that replaces all results of PublishSettlement so far.
func (f *Frontend) DescribeSettlement() *queryv1.Settlement {
	encoder := newSettlementEncoder(f.settlement.shared)
	encoder.message.IsComplete = true
	for _, loop := range f.loops {
		for _, session := range loop.listSessions(0) {
			if session.settlement.isPublished && loop.sessions.byHost[session.hostID] == session {
				encoder.addSession(session)
			}
		}
	}
	return encoder.message
}

func (c claim) equals(other claim) bool {
	return c.cut == other.cut && slices.Equal(c.exceptions, other.exceptions)
}

// settlementEncoder lists hosts by their published claims.
type settlementEncoder struct {
	message *queryv1.Settlement
	byCut   map[*cut]*queryv1.HostClaims
}

func newSettlementEncoder(shared *cut) settlementEncoder {
	return settlementEncoder{&queryv1.Settlement{Shared: shared.encode()}, map[*cut]*queryv1.HostClaims{}}
}

func (c *cut) encode() *queryv1.Claim {
	if c == nil {
		return nil
	}
	return &queryv1.Claim{Epoch: c.Epoch, Indexes: c.Indexes}
}

func (e settlementEncoder) addSession(session *Session) {
	state := &session.settlement
	if state.isCovered {
		e.message.CoveredHostIds = append(e.message.CoveredHostIds, session.hostID)
		return
	}
	claims := e.byCut[state.published.cut]
	if claims == nil {
		claims = &queryv1.HostClaims{Claim: state.published.cut.encode()}
		e.byCut[state.published.cut] = claims
		e.message.Others = append(e.message.Others, claims)
	}
	claims.Hosts = append(claims.Hosts, &queryv1.HostClaim{
		HostId: session.hostID, IsDisconnected: session.phase == phaseClosed, Exceptions: state.published.exceptions,
	})
}
