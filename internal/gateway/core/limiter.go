package core

import (
	"sync"
	"time"
)

const (
	// limiterBurst is the unused capacity that a limiter saves.
	limiterBurst = 50 * time.Millisecond
	// limiterPollInterval is how often a backlog is served while it waits for the limiter.
	limiterPollInterval = time.Millisecond
	// maxReservedDuration is the capacity that a Forwarder reserves at a time. It outlasts the delay of its next poll.
	maxReservedDuration = 2 * limiterPollInterval
	// limitedPacketCost is charged for every packet under a configured capacity, which is one of packets, not of time.
	limitedPacketCost = turnDuration / 8
)

// limiter is the token bucket of a configured capacity. A rate of 0 is unlimited.
type limiter struct {
	rate float64

	mutex     sync.Mutex
	tokens    float64
	updatedAt time.Time
}

// reservation is capacity that a Forwarder has taken in advance, and may use from dueAt.
type reservation struct {
	count int
	dueAt time.Time
}

// take returns how many of count packets may be decided now.
func (l *limiter) take(now time.Time, count int) int {
	if l.rate == 0 {
		return count
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.takeLocked(now, count)
}

func (l *limiter) takeLocked(now time.Time, count int) int {
	if now.After(l.updatedAt) {
		l.tokens = min(l.tokens+l.rate*now.Sub(l.updatedAt).Seconds(), 1+l.rate*limiterBurst.Seconds())
		l.updatedAt = now
	}
	count = min(count, max(0, int(l.tokens)))
	l.tokens -= float64(count)
	return count
}

// takeInTurn is take for a backlog. It reserves a part of what it lacks, so that Forwarders take turns. Otherwise the one that
// polls most often, which is that of a flood, could get every token.
func (l *limiter) takeInTurn(now time.Time, count int, reserved *reservation) (takenCount int) {
	if l.rate == 0 {
		return count
	}
	if reserved.count > 0 && now.Before(reserved.dueAt) {
		return 0
	}
	takenCount = min(count, reserved.count)
	reserved.count -= takenCount
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if takenCount += l.takeLocked(now, count-takenCount); takenCount < count {
		reserved.count = min(count-takenCount, max(1, int(l.rate*maxReservedDuration.Seconds())))
		l.tokens -= float64(reserved.count)
		reserved.dueAt = l.updatedAt.Add(time.Duration(-l.tokens / l.rate * float64(time.Second)))
	}
	return takenCount
}
