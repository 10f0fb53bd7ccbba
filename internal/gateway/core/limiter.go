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

// take returns how many of count packets may be decided now.
func (l *limiter) take(now time.Time, count int) int {
	if l.rate == 0 {
		return count
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now.After(l.updatedAt) {
		l.tokens = min(l.tokens+l.rate*now.Sub(l.updatedAt).Seconds(), 1+l.rate*limiterBurst.Seconds())
		l.updatedAt = now
	}
	count = min(count, int(l.tokens))
	l.tokens -= float64(count)
	return count
}
