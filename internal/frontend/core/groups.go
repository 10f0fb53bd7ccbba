package core

import (
	"cmp"
	"slices"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/session/sessiontick"
)

const (
	// tickSlot is the time between the ticks of different groups. Those of one slot share a wake-up.
	tickSlot = 10 * time.Millisecond
	// detectionInterval is the period of ticks from which a host must detect a failure of its frontend in time for a boot.
	detectionInterval = 150 * time.Millisecond
	// After one interval without a receipt, a host also gets its versions on its connection. After maxMissedTickCount it
	// gets only every tickRetryPeriod-th tick. So a host whose answers do not arrive finds its frontend silent.
	maxMissedTickCount = 3
	tickRetryPeriod    = 8
	// minOmittedTickCount intervals exceed a host's silence timeout and that of its probe.
	minOmittedTickCount = 5
)

// groupKey is what the members of a group share.
type groupKey struct {
	rackKey uint64
	// acceptsHints is false for sessions without a tick key, which also authenticates hints.
	acceptsHints bool
}

// group holds open sessions of one rack, which are ticked together. It is soft state.
type group struct {
	groupKey
	// The ticks differ from offset by whole intervals. The next one follows the last by at most interval.
	offset, interval time.Duration

	members   indexedList[*memberSession]
	position  heapPosition
	listIndex int
	tickCount uint64
	underlay  groupUnderlay
	link      groupLink
}

func (g *group) getHeapPosition() *heapPosition { return &g.position }

func (g *group) getListIndex() *int { return &g.listIndex }

// memberSession is a Session as an element of group.members.
type memberSession Session

func (s *memberSession) getListIndex() *int { return &s.member.index }

// groupMember is the state of one session's ticks.
type groupMember struct {
	// omittedCount counts the intervals since missedCount reached its limit, up to minOmittedTickCount.
	omittedCount uint8
	// key is nil if the host accepts no ticks.
	key     *sessiontick.Key
	group   *group
	index   int
	rackKey uint64
	// missedCount counts the consecutive intervals without a receipt, and relayFailureCount all those that the host
	// missed or delayed as a relay.
	missedCount       uint32
	relayFailureCount uint32
	isAwaitingReceipt bool
	// unansweredSince is the time of the first of the group's ticks after the last one that the host has answered, or 0.
	unansweredSince time.Duration
	// roundTrip is the longest that a recent receipt took; each later one reduces it by a quarter. answeredAt is the time of
	// the last answered tick, or 0.
	roundTrip, answeredAt time.Duration
	isRelay               bool
	// areVersionsInTick is true if the group's last tick had all the host's stable versions, and is expected to arrive.
	areVersionsInTick bool
	underlay          memberUnderlay
	lateness          memberLateness
}

// canTick reports whether a tick can follow the updates that the host has been sent.
func (s *Session) canTick() bool {
	return s.member.key != nil && s.phase == phaseActive && !s.needsReplace
}

// usesTicks reports whether ticks are the host's heartbeat.
func (s *Session) usesTicks() bool { return s.canTick() && s.member.missedCount < maxMissedTickCount }

// compareAsRelays prefers a host that answers, and does so promptly, and then one that has never failed as a relay.
func compareAsRelays(a, b *groupMember) int {
	return cmp.Or(cmp.Compare(a.missedCount+a.lateness.overdueCount, b.missedCount+b.lateness.overdueCount),
		cmp.Compare(a.lateness.getRelayRank(), b.lateness.getRelayRank()),
		cmp.Compare(a.relayFailureCount, b.relayFailureCount))
}

// groupTable puts every open session into a group, and spreads the groups' ticks over the interval.
type groupTable struct {
	scheduler *scheduler
	interval  time.Duration
	all       indexedList[*group]
	byRack    map[groupKey][]*group
	// schedule is keyed by the time of the next tick.
	schedule     keyedHeap[*group]
	createdCount int
}

func newGroupTable(interval time.Duration, scheduler *scheduler) groupTable {
	return groupTable{scheduler: scheduler, interval: max(interval, tickSlot), byRack: map[groupKey][]*group{}}
}

func (t *groupTable) addMember(session *Session, hello *sessionv1.Hello, tickKey []byte) {
	member := &session.member
	if hello.AcceptsTicks {
		member.key = sessiontick.NewKey(tickKey)
	}
	member.rackKey = cmp.Or(hello.RackKey, session.hostID)
	member.group = t.ensureGroup(groupKey{hello.RackKey, member.key != nil})
	member.group.members.add((*memberSession)(session))
}

// ensureGroup returns a group of the rack that has room for a member.
func (t *groupTable) ensureGroup(key groupKey) *group {
	for _, existing := range t.byRack[key] {
		if len(existing.members) < sessiontick.MaxMemberCount {
			return existing
		}
	}
	t.createdCount++
	added := &group{groupKey: key, offset: time.Duration(t.createdCount) * tickSlot}
	t.all.add(added)
	t.byRack[key] = append(t.byRack[key], added)
	t.scheduleTick(added, false)
	return added
}

// scheduleTick sets the group's interval and its next tick. The hosts of a stale frontend need frequent ticks, because they
// leave it unless the next ones show that it has recovered.
func (t *groupTable) scheduleTick(scheduled *group, isStale bool) {
	scheduled.interval = t.interval
	if isStale || !scheduled.acceptsHints {
		scheduled.interval = min(t.interval, detectionInterval)
	}
	dueAt := t.scheduler.now.Truncate(scheduled.interval) + scheduled.offset%scheduled.interval
	if dueAt <= t.scheduler.now {
		dueAt += scheduled.interval
	}
	t.schedule.setKey(scheduled, dueAt)
}

func (t *groupTable) removeMember(session *Session) {
	left := session.member.group
	left.members.remove((*memberSession)(session))
	session.member = groupMember{}
	if len(left.members) > 0 {
		return
	}
	t.all.remove(left)
	t.schedule.remove(left)
	t.byRack[left.groupKey] = slices.DeleteFunc(t.byRack[left.groupKey], func(listed *group) bool { return listed == left })
	if len(t.byRack[left.groupKey]) == 0 {
		delete(t.byRack, left.groupKey)
	}
}

func (t *groupTable) getNextTickTime() time.Duration { return t.schedule.getMinKey() }

// takeDueGroup returns the group whose tick is due first, and schedules its next one.
func (t *groupTable) takeDueGroup(staleness time.Duration) *group {
	due := t.schedule.getMin()
	due.tickCount++
	t.scheduleTick(due, staleness > MaxStaleness)
	return due
}
