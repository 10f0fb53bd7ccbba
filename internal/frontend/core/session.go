package core

import (
	"net/netip"
	"slices"
	"time"
	"unique"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/base/densemap"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
)

const (
	// A host is sent no sequenced update while sliceWindow updates are unacknowledged. Direct rules, which can be
	// large, get only ruleWindow of that, so that ports never wait for them.
	sliceWindow = 64
	ruleWindow  = 16
	// portWindow is the number of ports in unacknowledged updates that closes the window too, which bounds their bytes.
	portWindow = 4096
)

type phase uint8

const (
	// phaseCatchingUp: the replica is behind the host, which is sent only empty heartbeats.
	phaseCatchingUp phase = iota
	// phaseAwaitingBarrier: the host is sent no port or version until its linearizable read completes.
	phaseAwaitingBarrier
	// phaseActive: the host is sent its slice.
	phaseActive
	// phaseClosed: the session only remembers what the host last held.
	phaseClosed
)

// Session is the frontend's view of one connection of one host.
type Session struct {
	// Transport belongs to the caller, which finds the connection through it.
	Transport any

	hostID     uint64
	address    netip.AddrPort
	listIndex  int
	times      sessionTimes
	member     groupMember
	settlement sessionSettlement
	clearance  sessionClearance
	phase      phase
	// isQueued and isMaintenanceQueued are true while the session has a task of enqueueSession or enqueueMaintenance.
	isQueued            bool
	isMaintenanceQueued bool

	// What the next sequenced update must cover.
	needsReplace  bool
	hasPortChange bool
	dirtyParts    partSet
	dirtyPortIDs  []uint64
	dirtyTenants  []*hostTenant
	// hasSnapshotMarks is true if ports are marked because a snapshot may have changed them.
	hasSnapshotMarks bool
	// unsentBindings holds the departures of bindings that ended before the host was sent them.
	unsentBindings []*sessionv1.Departure

	sentSequence         uint64
	acknowledgedSequence uint64
	// appliedSequence is ahead of acknowledgedSequence while the host's disk is slow. The windows count from it.
	appliedSequence uint64
	// unacknowledgedPorts has an element for each unacknowledged update with ports or departures.
	unacknowledgedPorts []sentPorts
	// replaceSequence is that of the last update with the whole slice.
	replaceSequence uint64
	// sentKeySetVersion went out in the update with keySetSequence.
	keySetSequence            uint64
	sentKeySetVersion         uint64
	acknowledgedKeySetVersion uint64

	// What the host holds once it has applied every update that was sent.
	ports   densemap.Map[uint64, slicePort]
	tenants densemap.Map[uint64, *hostTenant]
	// withheldPorts is keyed by port ID.
	withheldPorts map[uint64]withheldPort
	// helloDigests is Hello.port_digests, until the first replace.
	helloDigests []uint64
	// rules is nil until the host has a direct rule.
	rules *sessionRules
	// leadingGatewaysHash is that of the host's gateway pool; see orderGateways.
	leadingGatewaysHash uint64

	// What waits for the host's reports.
	removedTenants []*hostTenant
	blockedTasks   []task
	roundTrips     []roundTrip
	waits          []*wait

	// The session becomes active once the replica covers helloPositions and requiredBarrier has completed.
	helloPositions  model.Positions
	requiredBarrier uint64
	// refusal is the last message of a closed session, until Poll returns it.
	refusal         *sessionv1.Refusal
	redirectAddress string
	underlayFault   string
	diskError       string
	build           unique.Handle[feature.Build]
	dropCounters    map[dropKey]uint64
}

type sessionTimes struct {
	// While ticks do not reach the host, heartbeatAt is the latest time of the next message, and versionAt the earliest
	// time of one that only has versions which are not immediate.
	heartbeatAt time.Duration
	versionAt   time.Duration
	// connectionCheckAt is the latest time of the next sequenced update, so that ticks do not hide a dead connection.
	connectionCheckAt time.Duration
	// phaseChangedAt is the time of opening or of closing.
	phaseChangedAt time.Duration
	lastContactAt  time.Duration
	// lastProgressAt is the time of the last acknowledgement, or of the last update that was sent while none was
	// outstanding.
	lastProgressAt time.Duration
	// unblockedAt is the last time until which the host itself delayed its direct rules.
	unblockedAt  time.Duration
	redirectedAt time.Duration
}

type sentPorts struct {
	sequence uint64
	count    int
}

func (s *Session) countUnacknowledgedPorts() (count int) {
	for _, sent := range s.unacknowledgedPorts {
		count += sent.count
	}
	return count
}

// roundTrip is a request for the host's answer to a new update on the connection.
type roundTrip struct {
	// sequence is 0 until that update is sent.
	sequence uint64
	complete func()
}

// HostID returns the ID of the session's host.
func (s *Session) HostID() uint64 { return s.hostID }

func (s *Session) getListIndex() *int { return &s.listIndex }

// isSynchronized reports whether the host has acknowledged a whole slice of the current replica.
func (s *Session) isSynchronized() bool {
	return s.phase == phaseActive && !s.needsReplace && s.acknowledgedSequence >= s.replaceSequence && !s.mayBeAbandoned()
}

// isIdle reports whether the host is sent its slice, and has acknowledged every update.
func (s *Session) isIdle() bool {
	return s.phase == phaseActive && s.acknowledgedSequence == s.sentSequence
}

// hasAppliedAllUpdates is isIdle without regard to the host's disk.
func (s *Session) hasAppliedAllUpdates() bool {
	return s.phase == phaseActive && s.appliedSequence == s.sentSequence
}

// canServe reports whether the session's phase and unacknowledged updates allow an update of this class.
func (s *Session) canServe(priority class) bool {
	if s.phase != phaseActive && s.phase != phaseAwaitingBarrier {
		return false
	}
	unacknowledgedCount := s.sentSequence - s.appliedSequence
	if s.countUnacknowledgedPorts() >= portWindow {
		unacknowledgedCount = sliceWindow
	}
	switch priority {
	case classPorts:
		return unacknowledgedCount < sliceWindow
	case classVersions:
		// More messages on the connection would delay its acknowledgements further.
		return unacknowledgedCount == 0 || s.usesTicks()
	default:
		return unacknowledgedCount < ruleWindow
	}
}

// startRoundTrip calls complete once the host has applied an update that is sent after this call. That update
// uses the connection, so every report that the host has made until now arrives first.
func (s *Session) startRoundTrip(scheduler *scheduler, complete func()) {
	s.roundTrips = append(s.roundTrips, roundTrip{complete: complete})
	scheduler.enqueueSession(s)
}

func (s *Session) needsRoundTrip() bool {
	return len(s.roundTrips) > 0 && s.roundTrips[len(s.roundTrips)-1].sequence == 0
}

func (s *Session) recordSentUpdate(now time.Duration, update *sessionv1.Update) {
	sequence := update.Sequence
	if count := len(update.Ports) + len(update.Departures); count > 0 {
		s.unacknowledgedPorts = append(s.unacknowledgedPorts, sentPorts{sequence, count})
	}
	if s.appliedSequence == s.sentSequence {
		s.times.lastProgressAt = now
	}
	s.sentSequence = sequence
	for index := len(s.roundTrips) - 1; index >= 0 && s.roundTrips[index].sequence == 0; index-- {
		s.roundTrips[index].sequence = sequence
	}
}

func (s *Session) recordApplication(now time.Duration, sequence uint64) {
	s.appliedSequence = sequence
	s.unacknowledgedPorts = slices.DeleteFunc(s.unacknowledgedPorts, func(sent sentPorts) bool { return sent.sequence <= sequence })
	s.times.lastProgressAt = now
	for len(s.roundTrips) > 0 && s.roundTrips[0].sequence != 0 && s.roundTrips[0].sequence <= sequence {
		complete := s.roundTrips[0].complete
		s.roundTrips = s.roundTrips[1:]
		complete()
	}
}

func (s *Session) recordAcknowledgement(sequence uint64) {
	s.acknowledgedSequence = sequence
	if sequence >= s.keySetSequence {
		s.acknowledgedKeySetVersion = s.sentKeySetVersion
	}
}
