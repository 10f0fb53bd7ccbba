package frontend

import (
	"sync"
	"time"
)

const (
	// While the feed's backlog exceeds maxFeedBacklogSize bytes, work for hosts
	// pauses, for at most maxYieldDuration after each core.TickInterval.
	maxFeedBacklogSize = 16 << 10
	maxYieldDuration   = 100 * time.Millisecond
	backlogPollDelay   = time.Millisecond
)

// feedPriority puts the feed before the hosts. A frontend that falls behind is useless to
// all of them, whereas one that sends later just sends fewer and larger updates.
type feedPriority struct {
	// pause is locked for writing while the feed has the replica's lock to itself.
	pause sync.RWMutex
}

// yieldToFeed blocks the caller and waitForFeed until the backlog is small or maxYieldDuration has passed.
func (p *feedPriority) yieldToFeed(getBacklogSize func() int) {
	if getBacklogSize() <= maxFeedBacklogSize {
		return
	}
	p.pause.Lock()
	defer p.pause.Unlock()
	for startedAt := time.Now(); getBacklogSize() > maxFeedBacklogSize && time.Since(startedAt) < maxYieldDuration; {
		time.Sleep(backlogPollDelay)
	}
}

func (p *feedPriority) waitForFeed() {
	p.pause.RLock()
	defer p.pause.RUnlock()
}
