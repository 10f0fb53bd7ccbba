package core

// A host whose machine or network is nearly saturated answers late. More messages would make it later still, so it gets fewer:
// it relays no ticks, gets only every second one, and is not moved for balance. See journal/decisions/saturated-hosts.md.

import "time"

const (
	// A relay is late if the first receipts of its bundle take maxRelayDelay. That includes a save, the relay's wait for
	// further receipts, and the frontend's polling.
	maxRelayDelay = 100 * time.Millisecond
	// A member is late if its receipt follows those by minMemberDelay.
	minMemberDelay = 60 * time.Millisecond
	// It gets every second tick after two receipts in a row with minThrottledDelay.
	minThrottledDelay = 120 * time.Millisecond
	// The same applies while its mean delay is minMeanDelay. Each receipt has a weight of 1/meanDelayDivisor in that.
	minMeanDelay     = 40 * time.Millisecond
	meanDelayDivisor = 8
	// A missing receipt is presumed late, not lost, for latenessMemory after a late one, and during a failover. Up to
	// maxOverdueCount in a row then cause no message on the connection, which TCP would repeat into the same queue.
	latenessMemory  = 30 * time.Second
	maxOverdueCount = 4
)

// memberLateness compares a host with the other members of its bundles, so a frontend that is slow itself finds none late.
type memberLateness struct {
	// delay and previousDelay are those of the last two receipts, or 0 if they were not late.
	delay, previousDelay time.Duration
	// meanDelay also covers the receipts that were not late.
	meanDelay time.Duration
	// skipsNextTick is true if the last tick has allowed that.
	skipsNextTick bool
	overdueCount  uint32
	// rememberedUntil is latenessMemory after the last late receipt.
	rememberedUntil time.Duration
}

// getDelay returns 0 unless the member is late.
func (l *memberLateness) getDelay() time.Duration {
	if l.meanDelay < minMeanDelay {
		return l.delay
	}
	return max(l.delay, l.meanDelay)
}

func (l *memberLateness) isLate() bool { return l.getDelay() != 0 }

// getRelayRank ignores the differences that the frontend's polling causes.
func (l *memberLateness) getRelayRank() time.Duration {
	return max(l.delay, l.meanDelay).Truncate(tickSlot)
}

func (l *memberLateness) addDelay(now, delay time.Duration) {
	// One stall must not count for as long as a lasting delay.
	l.meanDelay += (min(delay, minThrottledDelay) - l.meanDelay) / meanDelayDivisor
	l.previousDelay, l.delay = l.delay, 0
	if delay >= minMemberDelay {
		l.delay, l.rememberedUntil = delay, now+latenessMemory
	}
}

// presumeLateReceipt is called for a missing receipt. It returns false if that is to count as lost.
func (m *groupMember) presumeLateReceipt(now time.Duration, isFailover bool) bool {
	l := &m.lateness
	if m.missedCount > 0 || l.overdueCount == maxOverdueCount || now >= l.rememberedUntil && !isFailover {
		return false
	}
	l.overdueCount++
	l.delay = max(l.delay, time.Duration(2*l.overdueCount-1)*m.group.interval)
	l.previousDelay = l.delay
	return true
}

// announceDelay returns sessiontick.Part.ReceiptDelay.
func (m *groupMember) announceDelay() time.Duration {
	return m.lateness.getDelay()
}

// takeTickOmission is called once per interval with unpadded ticks, and returns true if the member gets no tick in it.
func (m *groupMember) takeTickOmission() bool {
	l := &m.lateness
	isOmitted := l.skipsNextTick && l.isLate()
	isThrottled := min(l.delay, l.previousDelay) >= minThrottledDelay || l.meanDelay >= minMeanDelay
	l.skipsNextTick = !isOmitted && isThrottled
	return isOmitted
}

// recordReceiptTime is called for the receipt of session, which is open.
func (tick *sentTick) recordReceiptTime(now time.Duration, session *Session) {
	l := &session.member.lateness
	l.overdueCount = 0
	if len(tick.members) == 1 {
		if now-tick.sentAt < minMemberDelay {
			l.delay = 0
		}
		if len(session.member.group.members) == 1 {
			l.meanDelay = 0
		}
		return
	}
	if tick.firstReceiptAt == 0 {
		tick.firstReceiptAt = now
		if now-tick.sentAt > maxRelayDelay {
			tick.relay.member.relayFailureCount++
		}
	}
	// The receipts that a late relay passes on say nothing about the members.
	if tick.firstReceiptAt-tick.sentAt <= maxRelayDelay {
		l.addDelay(now, now-tick.firstReceiptAt)
	}
}
