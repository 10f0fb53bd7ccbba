package core

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"fathom.example/fathom/internal/session/sessiontick"
)

// tickRetention is how long a late receipt still counts.
const tickRetention = acknowledgementTimeout

// Datagram is a message for a host's underlay socket.
type Datagram struct {
	Destination netip.AddrPort
	Data        []byte
}

// versionTarget is a version that a host has been told or should have.
type versionTarget struct {
	entry   *hostTenant
	version uint64
}

// sentTick is a bundle whose receipts may still arrive.
type sentTick struct {
	sentAt time.Duration
	// firstReceiptAt is 0 until a receipt has arrived.
	firstReceiptAt time.Duration
	snapshot       *positionSnapshot
	members        []sentMember
	// versions holds those of all members.
	versions     []versionTarget
	receiptCount int
	isPadded     bool
	relay        *Session
}

type sentMember struct {
	// session is nil once the receipt has arrived.
	session *Session
	token   sessiontick.Token
	// versionEnd is the index in sentTick.versions after the member's last version.
	versionEnd int32
	// If isSettling is true, the receipt settles the host at the tick's position snapshot, but for the tenants in heldBack.
	isSettling bool
	heldBack   []versionTarget
}

// tickSender builds ticks, and credits their receipts. Its cost per host and interval does not depend on the change rate.
type tickSender struct {
	loop   *Loop
	sealer sessiontick.Sealer
	// sent holds the ticks from firstNumber on. An element is nil once all its receipts have arrived.
	sent        []*sentTick
	firstNumber uint64
	// current is the bundle that is being built, or nil.
	current *sentTick
	// isPadded is that of the current step's bundles.
	isPadded bool

	// The remaining fields are storage that each step reuses.
	unusedTicks []*sentTick
	sessions    []*memberSession
	versions    []versionTarget
	pairs       []uint64
	datagrams   []Datagram
	encoded     []byte
}

// tickGroup does the periodic work of the group's sessions, and returns their bundles.
func (t *tickSender) tickGroup(due *group) []Datagram {
	l := t.loop
	t.startStep()
	t.reviewLink(due)
	t.isPadded = l.underlay.startRoundIfDue(due)
	t.sessions = append(t.sessions[:0], due.members...)
	for index, listed := range t.sessions {
		if t.isPadded && index == len(t.sessions)-2 && t.sealer.IsNearlyFull() {
			t.finishBundle() // A member that is alone in its bundle exchanges no padded datagram.
		}
		session := (*Session)(listed)
		l.sessions.checkAcknowledgementTimeout(session)
		if session.phase == phaseClosed {
			continue
		}
		l.rules.checkExpiry(session)
		t.countMissedTick(&session.member)
		session.slowConnectionCheck(l.scheduler.now)
		// An earlier retry would end the silence before the host has noticed it.
		isRetried := due.tickCount%tickRetryPeriod == 0 && session.member.omittedCount >= minOmittedTickCount
		isOmitted := !t.isPadded && session.member.takeTickOmission()
		lacksVersion := t.tickMember(session, session.usesTicks() && !isOmitted && !due.link.withholdsTicks() || isRetried)
		if l.builder.needsMaintenance(session, lacksVersion) {
			l.scheduler.enqueueMaintenance(session)
		}
	}
	t.finishBundle()
	due.link.tickedAt = l.scheduler.now
	return t.datagrams
}

// tickMember adds the session to the group's bundle, if isIncluded is true and it can be ticked. It reports whether the
// host needs its connection for a version, or to become settled.
func (t *tickSender) tickMember(session *Session, isIncluded bool) (lacksVersion bool) {
	sent := t.collectVersions(session)
	lacksVersion = len(t.versions) > 0
	if !lacksVersion && sent.isSettling && session.isIdle() {
		session.settle(t.loop.frontend.settlement.current, sent.heldBack)
	}
	if session.mayBeAbandoned() && session.settlement.proposedSnapshot == nil {
		session.times.connectionCheckAt = 0
	}
	member := &session.member
	isTooLong := len(t.versions) > sessiontick.MaxVersionCount
	isTickExpected := session.canTick() && member.missedCount == 0 && !isTooLong
	// A tick that precedes a change of the host's ports or rules cannot settle it, so the update with that change does.
	member.areVersionsInTick = isTickExpected && sent.isSettling && len(sent.heldBack) == 0
	if isIncluded && session.canTick() {
		t.addMember(sent)
		member.isAwaitingReceipt = true
	}
	if member.isAwaitingReceipt || session.usesTicks() && member.group.link.withholdsTicks() {
		member.unansweredSince = cmp.Or(member.unansweredSince, t.loop.scheduler.now)
	}
	if session.usesTicks() && isTooLong {
		session.times.versionAt = 0
	}
	return lacksVersion && !isTickExpected
}

func (t *tickSender) countMissedTick(member *groupMember) {
	if member.isAwaitingReceipt {
		t.loop.counters.MissedTickCount++
		if !member.isExcused(t.loop.scheduler.now) {
			t.countMiss(member)
		}
		if member.isRelay {
			member.relayFailureCount++
		}
	}
	member.omittedCount = min(member.omittedCount+1, minOmittedTickCount)
	if member.missedCount < maxMissedTickCount && !member.group.link.withholdsTicks() {
		member.omittedCount = 0
	}
	member.isAwaitingReceipt = false
	member.isRelay = false
}

// countMiss is called for a receipt that the group's link does not delay. It returns false if that is presumed late all the same.
func (t *tickSender) countMiss(member *groupMember) bool {
	now := t.loop.scheduler.now
	if member.isReceiptInTransit(now) || member.presumeLateReceipt(now, t.loop.frontend.membership.hasFailureWithin(now, failoverDuration)) {
		return false
	}
	member.missedCount = min(member.missedCount+1, maxMissedTickCount)
	return true
}

// tickHost returns a tick that goes straight to the host of entry, if that lacks an immediate version and may have it.
func (t *tickSender) tickHost(entry *hostTenant) []Datagram {
	// The task may have outlived entry, which then knows nothing of the tenant's later ports and rules on the host.
	isHeld := entry.session.tenants.Get(entry.tenant.id) == entry && entry.removalSequence == 0
	if !isHeld || !entry.needsImmediateVersion() ||
		entry.getEnforcedVersion() <= max(entry.sentAppliedVersion, entry.reportedVersion) {
		return nil
	}
	// A tick of its own gains little on a slow link or a late host, and only a wait is worth it.
	isAwaited := entry.awaitedVersion > max(entry.sentAppliedVersion, entry.reportedVersion)
	member := &entry.session.member
	if link := &member.group.link; link.withholdsTicks() || (link.isSlow() || member.lateness.isLate()) && !isAwaited {
		return nil
	}
	t.startStep()
	sent := t.collectVersions(entry.session)
	if len(t.versions) > sessiontick.MaxVersionCount {
		t.versions = append(t.versions[:0], versionTarget{entry, entry.getEnforcedVersion()})
		sent.isSettling = false
	}
	t.addMember(sent)
	t.finishBundle()
	return t.datagrams
}

func (t *tickSender) startStep() {
	t.datagrams = t.datagrams[:0]
	t.encoded = t.encoded[:0]
	t.isPadded = false
}

// collectVersions sets t.versions to those that the host may be told and has not reported.
func (t *tickSender) collectVersions(session *Session) sentMember {
	t.versions = t.versions[:0]
	sent := sentMember{session: session}
	if session.phase != phaseActive {
		return sent
	}
	sent.isSettling = !session.hasPortChange && !session.mayBeAbandoned()
	for _, element := range session.tenants.Entries() {
		entry := element.Value
		if !entry.lacksStableVersion() {
			continue
		}
		version := entry.getEnforcedVersion()
		if version > entry.reportedVersion {
			t.versions = append(t.versions, versionTarget{entry, version})
		}
		if version < entry.tenant.stableVersion {
			sent.heldBack = append(sent.heldBack, versionTarget{entry, entry.tenant.stableVersion})
		}
	}
	return sent
}

// addMember adds a session with t.versions to the current bundle, or to a new one if that is full.
func (t *tickSender) addMember(sent sentMember) {
	if len(t.versions) > sessiontick.MaxVersionCount {
		t.versions = t.versions[:0]
		sent.isSettling = false
	}
	t.pairs = t.pairs[:0]
	for _, target := range t.versions {
		entry := target.entry
		t.pairs = append(t.pairs, entry.tenant.id, target.version)
		entry.sentAppliedVersion = max(entry.sentAppliedVersion, target.version)
	}
	session := sent.session
	part := sessiontick.Part{Sequence: session.sentSequence, Versions: t.pairs, ReceiptDelay: session.member.announceDelay()}
	part.IsPrompt = t.isPadded && session.member.isPrompt() && session.member.group.acceptsHints
	if session.dirtyParts&partUnderlayCheck != 0 && session.usesTicks() && !t.isPadded {
		session.dirtyParts &^= partUnderlayCheck
		part.CheckUnderlay = true
	}
	for isAdded := false; !isAdded; {
		if t.current == nil {
			t.startBundle(session.member.group.interval)
		}
		if sent.token, isAdded = t.sealer.Add(session.address, session.member.key, part); !isAdded {
			t.finishBundle()
		}
	}
	t.current.versions = append(t.current.versions, t.versions...)
	sent.versionEnd = int32(len(t.current.versions))
	t.current.members = append(t.current.members, sent)
}

func (t *tickSender) startBundle(interval time.Duration) {
	l := t.loop
	if lastIndex := len(t.unusedTicks) - 1; lastIndex >= 0 {
		t.current = t.unusedTicks[lastIndex]
		t.unusedTicks = t.unusedTicks[:lastIndex]
	} else {
		t.current = &sentTick{}
	}
	t.current.sentAt = l.scheduler.now
	t.current.snapshot = l.frontend.settlement.current
	t.current.isPadded = t.isPadded
	t.sealer.Start(&sessiontick.Header{
		Number:      t.firstNumber + uint64(len(t.sent)),
		IsPadded:    t.isPadded,
		Interval:    interval,
		StalenessMs: encodeStaleness(l.frontend.staleness),
		Indexes:     l.frontend.state.Positions.Indexes,

		SuspectedGateways: l.frontend.membership.appendFailedPeers(l.scheduler.now, l.frontend.membership.listTickSuspicions()),
	})
}

func (t *tickSender) finishBundle() {
	if t.current == nil {
		return
	}
	members := t.current.members
	relayIndex := 0
	for index := range members {
		if compareAsRelays(&members[index].session.member, &members[relayIndex].session.member) < 0 {
			relayIndex = index
		}
	}
	relay := members[relayIndex].session
	t.current.relay = relay
	relay.member.isRelay = relay.member.isRelay || len(members) > 1
	start := len(t.encoded)
	t.encoded = t.sealer.Finish(t.encoded, relayIndex, relay.member.key)
	t.datagrams = append(t.datagrams, Datagram{relay.address, slices.Clip(t.encoded[start:])})
	t.loop.counters.DatagramCount++
	t.loop.counters.TickCount += uint64(len(members))
	t.sent = append(t.sent, t.current)
	t.current = nil
}

// HandleDatagram applies the receipts in a datagram from a host. It returns false if none of them is valid and new.
func (l *Loop) HandleDatagram(now time.Duration, datagram []byte) (isValid bool) {
	l.advanceTime(now)
	if kind, _ := sessiontick.GetKind(datagram); kind != sessiontick.KindReceipts {
		return false
	}
	number, receipts := sessiontick.ParseReceipts(datagram)
	t := &l.ticks
	tickIndex := number - t.firstNumber
	if tickIndex >= uint64(len(t.sent)) || t.sent[tickIndex] == nil {
		for receipt := range receipts {
			return l.hints.creditReceipt(receipt.Token)
		}
		return false
	}
	tick := t.sent[tickIndex]
	for receipt := range receipts {
		index := int(receipt.Index)
		if index < len(tick.members) && tick.members[index].session != nil && tick.members[index].token == receipt.Token {
			t.creditReceipt(tick, index)
			isValid = true
		}
	}
	if tick.receiptCount == len(tick.members) {
		t.releaseTick(int(tickIndex))
	}
	return isValid
}

func (t *tickSender) creditReceipt(tick *sentTick, index int) {
	sent := &tick.members[index]
	session := sent.session
	sent.session = nil
	tick.receiptCount++
	if session.phase == phaseClosed {
		return
	}
	session.member.recordTickAnswer(t.loop.scheduler.now, tick.sentAt)
	tick.recordReceiptTime(t.loop.scheduler.now, session)
	var versionStart int32
	if index > 0 {
		versionStart = tick.members[index-1].versionEnd
	}
	for _, target := range tick.versions[versionStart:sent.versionEnd] {
		target.entry.reportedVersion = max(target.entry.reportedVersion, target.version)
	}
	session.times.lastContactAt = t.loop.scheduler.now
	session.member.missedCount = 0
	session.member.isAwaitingReceipt = false
	if tick.isPadded {
		recordPaddedReceipt(session, tick.relay)
	}
	if sent.isSettling {
		session.settle(tick.snapshot, sent.heldBack)
	}
	if len(session.waits) > 0 {
		t.loop.waits.handleProgress(session)
	}
}

func (t *tickSender) releaseTick(index int) {
	tick := t.sent[index]
	t.sent[index] = nil
	clear(tick.members)
	clear(tick.versions)
	*tick = sentTick{members: tick.members[:0], versions: tick.versions[:0]}
	t.unusedTicks = append(t.unusedTicks, tick)
}

func (t *tickSender) forgetOldTicks() {
	for len(t.sent) > 0 && (t.sent[0] == nil || t.loop.scheduler.now-t.sent[0].sentAt > tickRetention) {
		if t.sent[0] != nil {
			t.releaseTick(0)
		}
		t.sent = t.sent[1:]
		t.firstNumber++
	}
}
