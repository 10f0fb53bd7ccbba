package raftnode

import (
	"context"
	"sync/atomic"
	"time"

	"fathom.example/fathom/internal/base/notify"
)

// maxRoundWait is the longest time for which one shard's slow entries delay the results of the others.
const maxRoundWait = time.Millisecond

// taskCounter counts the tasks of all appliers. Any goroutine may use it.
type taskCounter struct {
	count       atomic.Int64
	reachedZero notify.Signal
}

func (c *taskCounter) add(delta int64) {
	if c.count.Add(delta) == 0 {
		c.reachedZero.Broadcast()
	}
}

// WaitForRound returns when all shards have applied their committed entries, or after 1 ms. Shards commit together, so
// a caller that one shard has woken can then send the results of all in one packet.
func (n *Node) WaitForRound() {
	isApplied := func() bool { return n.unappliedTasks.count.Load() == 0 }
	if isApplied() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), maxRoundWait)
	defer cancel()
	_ = n.unappliedTasks.reachedZero.WaitUntil(ctx, isApplied) // A timeout costs only a packet.
}
