package core

// The members of a group share a link. While none of them answers, that link may only be slow, and messages on their
// connections would lengthen its queue. See journal/decisions/link-delay.md.

import "time"

const (
	// A receipt within maxPromptRoundTrip, which includes the host's save, shows that its link has no queue.
	maxPromptRoundTrip = 100 * time.Millisecond
	// A link with a round trip above minSlowRoundTrip gets only what a promise needs.
	minSlowRoundTrip = 250 * time.Millisecond
	// witnessBackoffFactor spaces the intervals of a silence in which a further member is asked on its connection.
	witnessBackoffFactor = 3
	slowCheckDivisor     = 4
)

// groupLink is what the answers of a group's members say about their link. Its queues are FIFO, so an answer shows that the link
// is not delaying the answer to any earlier message.
type groupLink struct {
	// confirmedAt is the time of the latest tick that a member has answered, and roundTrip is how long that took.
	confirmedAt, roundTrip time.Duration
	// tickedAt is the time at which the group's last ticks were sent or withheld.
	tickedAt time.Duration
	// silentCount counts the consecutive intervals in which an answer was overdue from all members.
	silentCount uint32
	// nextWitnessCount is the silentCount at which the next witness is asked.
	nextWitnessCount uint32
}

// isSilent is false for a single lost bundle.
func (l *groupLink) isSilent() bool { return l.silentCount > 1 }

func (l *groupLink) isSlow() bool { return l.isSilent() || l.roundTrip > minSlowRoundTrip }

// withholdsTicks is true if the group gets only the retries of ticks, so that hosts whose answers are lost find the frontend silent.
func (l *groupLink) withholdsTicks() bool { return l.silentCount >= maxMissedTickCount }

// isExcused reports whether the link may be delaying the receipt that the member lacks.
func (m *groupMember) isExcused(now time.Duration) bool {
	return m.missedCount == 0 && m.group.link.confirmedAt < m.unansweredSince && now-m.unansweredSince < tickRetention
}

// isPrompt reports whether the member has answered all its ticks, the recent ones without a queue.
func (m *groupMember) isPrompt() bool {
	return m.answeredAt != 0 && m.unansweredSince == 0 && m.roundTrip <= maxPromptRoundTrip
}

// isReceiptInTransit reports whether the receipt that the member lacks is no later than its recent ones allow. The hosts of a
// starved machine answer in any order, so the answers of the others say nothing about it.
func (m *groupMember) isReceiptInTransit(now time.Duration) bool {
	return now-m.unansweredSince <= min(2*max(m.roundTrip, m.group.link.roundTrip), tickRetention)
}

// slowConnectionCheck is called once per interval. On a slow link the routine check of the connection is slowCheckDivisor times
// as rare, because the kernel repeats its segment and the answer until it has learned the round trip.
func (s *Session) slowConnectionCheck(now time.Duration) {
	if group := s.member.group; group.link.isSlow() && s.times.connectionCheckAt > now {
		s.times.connectionCheckAt += group.interval - group.interval/slowCheckDivisor
	}
}

// recordTickAnswer takes the member's receipt for the tick of sentAt.
func (m *groupMember) recordTickAnswer(now, sentAt time.Duration) {
	link := &m.group.link
	if sentAt > link.confirmedAt {
		*link = groupLink{confirmedAt: sentAt, roundTrip: now - sentAt, tickedAt: link.tickedAt}
	}
	if sentAt > m.answeredAt {
		m.roundTrip, m.answeredAt = max(now-sentAt, m.roundTrip-m.roundTrip/4), sentAt
	}
	if sentAt >= m.unansweredSince {
		m.unansweredSince = 0
		if sentAt < link.tickedAt {
			m.unansweredSince = min(sentAt+m.group.interval, link.tickedAt)
		}
	}
}

// reviewLink is called before the ticks of due. If no member answers, it asks one of them on its connection. That witness
// shows whether only datagrams are lost.
func (t *tickSender) reviewLink(due *group) {
	link, now := &due.link, t.loop.scheduler.now
	var witness *Session
	isSilent := false
	for offset := range due.members {
		session := (*Session)(due.members[(int(due.tickCount)+offset)%len(due.members)])
		member := &session.member
		if !session.canTick() || !member.isExcused(now) || member.isReceiptInTransit(now) {
			continue
		}
		isSilent = true
		if len(session.roundTrips) > 0 {
			continue
		}
		witness = session
		// A member that has just used its connection will answer, whatever has become of the earlier witnesses.
		if link.silentCount > 0 && now-session.times.lastContactAt < due.interval {
			link.nextWitnessCount = 0
			break
		}
	}
	if !isSilent {
		link.silentCount, link.nextWitnessCount = 0, 0
		return
	}
	link.silentCount++
	if witness != nil && link.silentCount >= link.nextWitnessCount {
		link.nextWitnessCount = witnessBackoffFactor * link.silentCount
		asked := *link
		witness.startRoundTrip(t.loop.scheduler, func() { t.recordWitnessAnswer(due, asked) })
	}
}

// recordWitnessAnswer takes the answer to an update that was sent in the state asked. Unless a receipt has arrived meanwhile, the
// members have lost the earlier ticks, and get their versions on their connections.
func (t *tickSender) recordWitnessAnswer(answered *group, asked groupLink) {
	link, now := &answered.link, t.loop.scheduler.now
	if link.confirmedAt != asked.confirmedAt {
		return
	}
	*link = groupLink{confirmedAt: max(asked.tickedAt, link.confirmedAt), tickedAt: link.tickedAt}
	for _, listed := range answered.members {
		member := &listed.member
		if member.missedCount == 0 && member.unansweredSince != 0 && !member.isExcused(now) && t.countMiss(member) {
			member.areVersionsInTick = false
			t.loop.scheduler.enqueueMaintenance((*Session)(listed))
		}
	}
}
