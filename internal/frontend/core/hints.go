package core

import (
	"net/netip"
	"slices"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/session/sessiontick"
)

// journal/decisions/standby-hints.md has the measurements behind these parameters.
const (
	// portHintDelay lets the host's own frontend deliver a port first, unless that is slow.
	portHintDelay = 10 * time.Millisecond
	// A host's own frontend hints a new port whose update is unacknowledged after sessionHintDelay, which is well below the
	// shortest retransmission timeout of TCP.
	sessionHintDelay = 80 * time.Millisecond
	// A hint without a receipt is sent maxHintAttemptCount times, at intervals that double from minHintRetryDelay.
	maxHintAttemptCount = 6
	minHintRetryDelay   = 40 * time.Millisecond
	// The hints to one block of underlay addresses are repeated at most maxUnansweredRetryCount times after its last prompt
	// receipt, because the others may only be waiting in a queue. Hosts use the same blocks as their default racks.
	maxUnansweredRetryCount = 2 * (maxHintAttemptCount - 1)
	hintBlockBitCount       = 6
	// maxHintedPortCount is the number of a host's latest new ports that its hint may carry.
	maxHintedPortCount = 16
	// Port changes cause at most one hint per portHintPeriod. The others reach their hosts through the sessions alone.
	portHintPeriod = 400 * time.Microsecond
	portHintBurst  = time.Second
	// A frontend sends at most one hint per hintPacerPeriod, in bursts that fit in a network device's queue.
	hintPacerPeriod = 40 * time.Microsecond
	hintPacerBurst  = 200 * hintPacerPeriod
	// minSilenceHintInterval limits the hints about a frontend that becomes unresponsive again and again.
	minSilenceHintInterval = time.Second
	// It is an outage if at least minOutageFrontendCount frontends, and 1/outageDivisor of all, are unresponsive.
	minOutageFrontendCount = 2
	outageDivisor          = 4
	// A hint that only names a silent frontend goes to thousands of hosts at once, so a late receipt suggests a queue.
	minSilenceHintRetryDelay = 500 * time.Millisecond
	// A starved frontend announces an outage only after starvedOutageDelay. The hosts that remain after outageRepeatDelay are
	// told once more, because a late tick of the silent frontend cancels a host's probe.
	starvedOutageDelay = 300 * time.Millisecond
	outageRepeatDelay  = 2 * time.Second
)

// Standby is the subscription of a host that has its session with another frontend.
type Standby struct {
	hostID         uint64
	key            *sessiontick.Key
	primaryAddress string
	listIndex      int
	// session is set if the value only holds one hint for a host of this frontend. It is then not in hintSender.all.
	session *Session
	// position is in hintSender.schedule while a hint lacks its receipt.
	position heapPosition
	pending  pendingHint
}

// pendingHint is what a host has not confirmed.
type pendingHint struct {
	portIDs      []uint64
	changedShard uint32
	changedIndex uint64
	// isAwaited is true if a wait needs the host, and its frontend is silent.
	isAwaited bool
	// tokens has an element for each datagram since the content last grew.
	tokens []sessiontick.Token
	// attemptCount also counts the datagrams that were skipped. The last one that was not went to block at sentAt.
	attemptCount int
	block        netip.Prefix
	sentAt       time.Duration
}

func (s *Standby) getListIndex() *int { return &s.listIndex }

func (s *Standby) getHeapPosition() *heapPosition { return &s.position }

// hintSender sends the sessionv1.Hint datagrams of one loop. Nothing depends on their arrival but latency.
type hintSender struct {
	loop    *Loop
	all     indexedList[*Standby]
	byHost  map[uint64]*Standby
	byToken map[sessiontick.Token]*Standby
	// retryCounts has the repetitions since each block's last prompt receipt, unless there was none.
	retryCounts map[netip.Prefix]int
	// schedule is keyed by the time of the next datagram.
	schedule   keyedHeap[*Standby]
	nextNumber uint64
	portBudget tokenBucket
	pacer      tokenBucket
}

func newHintSender(loop *Loop, loopIndex int) hintSender {
	return hintSender{
		loop: loop, byHost: map[uint64]*Standby{}, byToken: map[sessiontick.Token]*Standby{},
		retryCounts: map[netip.Prefix]int{},
		nextNumber:  sessiontick.MakeFirstHintNumber(loop.frontend.config.FirstTickNumber, loopIndex),
	}
}

// OpenStandby subscribes a greeted host to hints under tickKey, which is that of the Greeting, and ends its previous
// subscription. primaryAddress is that of the probe. The result is nil if tickKey is empty.
func (l *Loop) OpenStandby(hostID uint64, tickKey []byte, primaryAddress string) *Standby {
	l.CloseStandby(l.hints.byHost[hostID])
	key := sessiontick.NewKey(tickKey)
	if key == nil {
		return nil
	}
	standby := &Standby{hostID: hostID, key: key, primaryAddress: primaryAddress}
	l.hints.byHost[hostID] = standby
	l.hints.all.add(standby)
	return standby
}

// CloseStandby has no effect if standby is nil or has ended.
func (l *Loop) CloseStandby(standby *Standby) {
	if standby != nil && l.hints.byHost[standby.hostID] == standby {
		l.hints.finishHint(standby)
		if standby.session == nil {
			l.hints.all.remove(standby)
			delete(l.hints.byHost, standby.hostID)
		}
	}
}

// hintPortChange is called for both states of a port that the change at index of shard has altered.
func (f *Frontend) hintPortChange(shard int, index uint64, port model.Port, isNewBinding bool) {
	if !port.Exists() {
		return
	}
	h := &f.GetLoop(port.HostID()).hints
	now := max(f.now, h.loop.scheduler.now)
	standby := h.byHost[port.HostID()]
	// A starved frontend needs its time for its own hosts, and for those that an outage has left without another.
	isOnlySource := standby != nil && f.silences.isOutage && slices.Contains(f.silences.addresses, standby.primaryAddress)
	hasBudget := h.portBudget.getReadyTime(portHintBurst) <= now && (f.stalls.shortSum < starvedStallTime || isOnlySource)
	if standby != nil && standby.session != nil && standby.session.phase == phaseClosed {
		h.finishHint(standby)
		standby = nil
	}
	if standby == nil && isNewBinding && hasBudget {
		standby = h.addSession(f.FindOpenSession(port.HostID()))
	}
	switch {
	case standby == nil:
		return
	case standby.position != 0 && len(standby.pending.tokens) == 0: // The first datagram is still to be sent.
	case !hasBudget:
		return
	case standby.session != nil:
		h.restartHint(standby, (now + sessionHintDelay).Truncate(tickSlot))
	default:
		h.chargePortHint(now)
		h.restartHint(standby, now+portHintDelay)
	}
	pending := &standby.pending
	pending.changedShard, pending.changedIndex = uint32(shard), index
	if isNewBinding && !slices.Contains(pending.portIDs, port.ID()) {
		pending.portIDs = append(slices.Delete(pending.portIDs, 0, max(0, len(pending.portIDs)+1-maxHintedPortCount)), port.ID())
	}
}

// addSession returns nil unless session is open and its host accepts hints.
func (h *hintSender) addSession(session *Session) *Standby {
	if session == nil || !session.member.group.acceptsHints {
		return nil
	}
	added := &Standby{hostID: session.hostID, key: session.member.key, session: session}
	h.byHost[session.hostID] = added
	return added
}

func (h *hintSender) chargePortHint(now time.Duration) {
	h.portBudget.charge(now, portHintPeriod*time.Duration(h.loop.scheduler.loopCount))
}

// restartHint is called when the hint gets new content, which the receipts of earlier datagrams do not cover.
func (h *hintSender) restartHint(standby *Standby, dueAt time.Duration) {
	for _, token := range standby.pending.tokens {
		delete(h.byToken, token)
	}
	standby.pending.tokens, standby.pending.attemptCount = nil, 0
	h.schedule.setKey(standby, dueAt)
}

func (h *hintSender) finishHint(standby *Standby) {
	h.restartHint(standby, never)
	h.schedule.remove(standby)
	standby.pending = pendingHint{}
	if standby.session != nil {
		delete(h.byHost, standby.hostID)
	}
}

// getDueTime returns the time at which sendDueHint may be called, or never.
func (h *hintSender) getDueTime() time.Duration {
	return max(h.schedule.getMinKey(), h.pacer.getReadyTime(hintPacerBurst))
}

// sendDueHint returns no datagram if the hint has had its last attempt, or is no longer needed.
func (h *hintSender) sendDueHint() []Datagram {
	l := h.loop
	standby := h.schedule.getMin()
	attemptCount := standby.pending.attemptCount
	address := l.frontend.FindHostAddress(standby.hostID)
	isAcknowledged := standby.session != nil && standby.session.countUnacknowledgedPorts() == 0
	if attemptCount == maxHintAttemptCount || isAcknowledged || !address.IsValid() ||
		l.sessions.checkFencing(standby.hostID, model.UnknownEpoch) != nil {
		h.finishHint(standby)
		return nil
	}
	if standby.session != nil && attemptCount == 0 {
		h.chargePortHint(l.scheduler.now)
	}
	retryDelay := minHintRetryDelay
	if standby.pending.changedIndex == 0 && !standby.pending.isAwaited && l.frontend.silences.isOutage {
		retryDelay = minSilenceHintRetryDelay
	}
	h.schedule.setKey(standby, l.scheduler.now+retryDelay<<attemptCount)
	standby.pending.attemptCount++
	block, _ := address.Addr().Prefix(address.Addr().BitLen() - hintBlockBitCount) // Every family is long enough.
	if attemptCount > 0 {
		if h.retryCounts[block] == maxUnansweredRetryCount {
			return nil
		}
		h.retryCounts[block]++
	}
	content, _ := h.buildHint(standby).MarshalVT() // It fails only for a buffer of the wrong size.
	data, token := standby.key.SealHint(h.nextNumber, content)
	h.nextNumber++
	h.byToken[token] = standby
	standby.pending.tokens = append(standby.pending.tokens, token)
	standby.pending.block, standby.pending.sentAt = block, l.scheduler.now
	h.pacer.charge(l.scheduler.now, hintPacerPeriod*time.Duration(l.scheduler.loopCount))
	l.counters.HintCount++
	return []Datagram{{address, data}}
}

// buildHint reads the replica's current state, so that a repetition names no port that has left meanwhile.
func (h *hintSender) buildHint(standby *Standby) *sessionv1.Hint {
	f := h.loop.frontend
	hint := &sessionv1.Hint{
		Epoch: f.state.Positions.Epoch, ChangedShard: standby.pending.changedShard, ChangedIndex: standby.pending.changedIndex,
		SuspectedGateways: f.membership.listTickSuspicions(),
	}
	if _, isUnresponsive := slices.BinarySearch(f.silences.addresses, standby.primaryAddress); isUnresponsive {
		hint.UnresponsiveAddress = standby.primaryAddress
		hint.IsOutage = f.silences.isOutage
	}
	if standby.pending.isAwaited {
		hint.AwaitedAddress = standby.primaryAddress
	}
	for _, portID := range standby.pending.portIDs {
		port, exists := findPort(f.state, portID)
		if !exists || port.HostID() != standby.hostID {
			continue
		}
		index := f.state.Positions.Indexes[model.ShardOfID(portID)]
		message := f.encodePortContained(port)
		if message == nil {
			continue
		}
		hint.Ports = append(hint.Ports, &sessionv1.HintedPort{Port: message, Index: index})
		if hint.SizeVT() > sessiontick.MaxHintLength {
			hint.Ports = hint.Ports[:len(hint.Ports)-1]
		}
	}
	return hint
}

// creditReceipt returns false unless token is that of a pending hint.
func (h *hintSender) creditReceipt(token sessiontick.Token) bool {
	standby := h.byToken[token]
	if standby == nil {
		return false
	}
	if pending := &standby.pending; token == pending.tokens[len(pending.tokens)-1] && h.loop.scheduler.now-pending.sentAt <= maxPromptRoundTrip {
		delete(h.retryCounts, pending.block)
	}
	h.finishHint(standby)
	return true
}

// peerSilences follows the other frontends that the controllers do not hear.
type peerSilences struct {
	// addresses is sorted.
	addresses []string
	isOutage  bool
	// hints holds the last announcement for each address, while that is unresponsive or limits the next one.
	hints map[string]silenceHint
}

type silenceHint struct {
	sentAt time.Duration
	// outageCount is the number of announcements of an outage. The next one is due at outageDueAt.
	outageCount int
	outageDueAt time.Duration
	isEnded     bool
}

// hintSilences tells the hosts of each frontend that has become unresponsive. A frontend that is itself starved could hardly
// serve them, and its peers may only be starved too. So it announces only an outage, and that late.
func (f *Frontend) hintSilences() {
	s := &f.silences
	members := f.membership.latest.GetFrontends()
	s.addresses = s.addresses[:0]
	for _, member := range members {
		if member.Name != f.config.Name && member.State == feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE {
			s.addresses = append(s.addresses, member.Info.GetAddress())
		}
	}
	slices.Sort(s.addresses)
	s.isOutage = len(s.addresses) >= max(minOutageFrontendCount, len(members)/outageDivisor)
	for address, last := range s.hints {
		last.isEnded = last.isEnded || !slices.Contains(s.addresses, address)
		s.hints[address] = last
		if last.isEnded && f.now-last.sentAt >= minSilenceHintInterval {
			delete(s.hints, address)
		}
	}
	isStarved := f.IsStarved(f.now)
	for _, address := range s.addresses {
		last, wasSent := s.hints[address]
		switch isOutageDue := s.isOutage && last.outageCount < 2 && f.now >= last.outageDueAt; {
		case isOutageDue && isStarved && last.outageDueAt == 0:
			s.hints[address] = silenceHint{sentAt: f.now, outageDueAt: f.now + starvedOutageDelay}
			continue
		case isOutageDue:
			s.hints[address] = silenceHint{sentAt: f.now, outageCount: last.outageCount + 1, outageDueAt: f.now + outageRepeatDelay}
		case !wasSent && !isStarved:
			s.hints[address] = silenceHint{sentAt: f.now}
		default:
			continue
		}
		for _, loop := range f.loops {
			for _, standby := range loop.hints.all {
				if standby.primaryAddress == address {
					loop.hints.restartHint(standby, f.now)
				}
			}
		}
	}
}
