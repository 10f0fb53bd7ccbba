package core

import (
	"cmp"
	"slices"
	"time"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/model"
)

const (
	// The shared claim is the latest position snapshot that all but 1/lateHostDivisor of the hosts have reached, so one late host
	// delays only the waits that include it. A host whose position snapshot is older than maxSharedSnapshotAge is not counted.
	lateHostDivisor      = 100
	maxSharedSnapshotAge = time.Second
)

// positionSnapshot holds the positions from which the tenants' stable versions were taken at some time. They never change.
type positionSnapshot struct {
	model.Positions
	// quarantinedTenantIDs is sorted. A claim at this snapshot does not cover those tenants.
	quarantinedTenantIDs []uint64
	// number orders the snapshots. usedAt is the last time at which this one was current.
	number uint64
	usedAt time.Duration
	// hostCount is valid during selectSharedSnapshot.
	hostCount int
}

// progressReport is a queryv1.Claim of one host, with its exceptions. snapshot is nil if the host has none.
type progressReport struct {
	snapshot   *positionSnapshot
	exceptions []uint64
}

// sessionSettlement says how far a host has come.
type sessionSettlement struct {
	settled progressReport
	// requiredPositionNumber is the number of the first position snapshot after the frontend last loaded a tenant
	// shard, or 0 once that is settled.
	requiredPositionNumber uint64
	// The host is published as covered by the shared claim if isCovered is true, and otherwise with published.
	isPublished bool
	isCovered   bool
	published   progressReport
	// The acknowledgement of proposedSequence settles the host at proposedSnapshot, which is nil if no update proposes one.
	proposedSnapshot *positionSnapshot
	proposedSequence uint64
	proposedTargets  []versionTarget
}

// settle records that the host has saved its ports at reached, and has reported the stable versions at that position snapshot of all
// tenants, except maybe those of targets.
func (s *Session) settle(reached *positionSnapshot, targets []versionTarget) {
	settled := &s.settlement.settled
	if settled.snapshot != nil && settled.snapshot.number > reached.number {
		return
	}
	*settled = progressReport{snapshot: reached, exceptions: s.listWithheldExceptions(reached)}
	if reached.number >= s.settlement.requiredPositionNumber {
		s.settlement.requiredPositionNumber = 0
	}
	for _, target := range targets {
		if entry := target.entry; entry.reportedVersion < target.version {
			settled.exceptions = append(settled.exceptions, entry.tenant.id, entry.reportedVersion)
		}
	}
}

// mayBeAbandoned reports whether the host has acknowledged no update since a snapshot. Until it has saved the snapshot's
// positions, another frontend may send it a port whose creation and deletion the snapshot skipped.
func (s *Session) mayBeAbandoned() bool { return s.settlement.requiredPositionNumber != 0 }

func (s *Session) settleByAcknowledgement() {
	state := &s.settlement
	if state.proposedSnapshot != nil && s.acknowledgedSequence >= state.proposedSequence {
		s.settle(state.proposedSnapshot, state.proposedTargets)
		state.proposedSnapshot = nil
		state.proposedTargets = nil
	}
}

// settlementTracker turns the sessions' claims into the queryv1.Settlement messages with which controllers answer waits.
type settlementTracker struct {
	frontend *Frontend
	// current has positions. It is nil only between restartPositionSnapshots and advancePositionSnapshot.
	positions     model.Positions
	current       *positionSnapshot
	snapshotCount uint64
	// quarantinedTenantIDs is that of current, and immutable.
	quarantinedTenantIDs []uint64
	// Among the snapshots from firstSnapshotNumber on, a later one covers an earlier one.
	firstSnapshotNumber uint64
	// shared is nil while no host is covered.
	shared *positionSnapshot
}

// restartPositionSnapshots is called when stable versions may have fallen.
func (t *settlementTracker) restartPositionSnapshots() {
	t.current = nil
	t.firstSnapshotNumber = t.snapshotCount + 1
}

// advancePositionSnapshot is called when the stable versions are up to date.
func (t *settlementTracker) advancePositionSnapshot(replica model.Positions, stable *stableTracker) {
	if t.positions.Epoch != replica.Epoch || len(t.positions.Indexes) != len(replica.Indexes) {
		t.positions = model.Positions{Epoch: replica.Epoch, Indexes: make([]uint64, len(replica.Indexes))}
		t.restartPositionSnapshots()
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
		t.addPositionSnapshot()
	}
}

func (t *settlementTracker) addPositionSnapshot() {
	t.snapshotCount++
	t.current = &positionSnapshot{
		Positions: t.positions.Clone(), quarantinedTenantIDs: t.quarantinedTenantIDs, number: t.snapshotCount, usedAt: t.frontend.now,
	}
}

// proposeByUpdate lets the acknowledgement of the update that was just sent settle its host, unless an earlier one will.
func (t *settlementTracker) proposeByUpdate(session *Session) {
	state := &session.settlement
	if state.proposedSnapshot != nil || session.hasPortChange {
		return
	}
	state.proposedSnapshot = t.current
	state.proposedSequence = session.sentSequence
	for _, element := range session.tenants.Entries() {
		if entry := element.Value; entry.lacksStableVersion() {
			state.proposedTargets = append(state.proposedTargets, versionTarget{entry, entry.tenant.stableVersion})
		}
	}
}

func (t *settlementTracker) canShare(settled progressReport) bool {
	return settled.snapshot != nil && settled.snapshot.number >= t.firstSnapshotNumber && len(settled.exceptions) == 0
}

func (t *settlementTracker) selectSharedSnapshot() *positionSnapshot {
	var snapshots []*positionSnapshot
	var hostCount int
	for _, loop := range t.frontend.loops {
		for _, session := range loop.sessions.open {
			settled := session.settlement.settled
			if !t.canShare(settled) || t.frontend.now-settled.snapshot.usedAt > maxSharedSnapshotAge+loop.groups.interval {
				continue
			}
			if settled.snapshot.hostCount == 0 {
				snapshots = append(snapshots, settled.snapshot)
			}
			settled.snapshot.hostCount++
			hostCount++
		}
	}
	slices.SortFunc(snapshots, func(a, b *positionSnapshot) int { return cmp.Compare(a.number, b.number) })
	var shared *positionSnapshot
	var lateCount int
	for _, candidate := range snapshots {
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
	t.shared = t.selectSharedSnapshot()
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
		isCovered := t.shared != nil && t.canShare(state.settled) && state.settled.snapshot.number >= t.shared.number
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

func (c progressReport) equals(other progressReport) bool {
	return c.snapshot == other.snapshot && slices.Equal(c.exceptions, other.exceptions)
}

// settlementEncoder lists hosts by their published claims.
type settlementEncoder struct {
	message    *queryv1.Settlement
	bySnapshot map[*positionSnapshot]*queryv1.HostClaims
}

func newSettlementEncoder(shared *positionSnapshot) settlementEncoder {
	return settlementEncoder{&queryv1.Settlement{Shared: shared.encode()}, map[*positionSnapshot]*queryv1.HostClaims{}}
}

func (c *positionSnapshot) encode() *queryv1.Claim {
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
	claims := e.bySnapshot[state.published.snapshot]
	if claims == nil {
		claims = &queryv1.HostClaims{Claim: state.published.snapshot.encode()}
		e.bySnapshot[state.published.snapshot] = claims
		e.message.Others = append(e.message.Others, claims)
	}
	claims.Hosts = append(claims.Hosts, &queryv1.HostClaim{
		HostId: session.hostID, IsDisconnected: session.phase == phaseClosed, Exceptions: state.published.exceptions,
	})
}
