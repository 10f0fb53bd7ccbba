package frontend

import (
	"sync"
	"time"
)

const (
	// While the feed's backlog exceeds maxFeedBacklogSize bytes, work for hosts
	// pauses, for at most maxYieldDuration at once and two thirds of the time.
	maxFeedBacklogSize = 64 << 10
	maxYieldDuration   = 100 * time.Millisecond
	backlogPollDelay   = time.Millisecond
)

// feedPriority puts the feed before the hosts. A frontend that falls behind is useless to
// all of them, whereas one that sends later just sends fewer and larger updates.
type feedPriority struct {
	// pause is locked for writing while the feed has the replica's lock to itself.
	pause sync.RWMutex
	// nextYieldAt belongs to the goroutine that calls yieldToFeed.
	nextYieldAt time.Time
}

// yieldToFeed blocks the caller and waitForFeed until the backlog is empty or maxYieldDuration has passed.
func (p *feedPriority) yieldToFeed(getBacklogSize func() int) {
	startedAt := time.Now()
	if getBacklogSize() <= maxFeedBacklogSize || startedAt.Before(p.nextYieldAt) {
		return
	}
	p.pause.Lock()
	defer p.pause.Unlock()
	for getBacklogSize() > 0 && time.Since(startedAt) < maxYieldDuration {
		time.Sleep(backlogPollDelay)
	}
	p.nextYieldAt = time.Now().Add(time.Since(startedAt) / 2)
}

func (p *feedPriority) waitForFeed() {
	p.pause.RLock()
	defer p.pause.RUnlock()
}
