package gateway

import (
	"sync/atomic"
	"time"
)

// nameSourceTimeout lets a gateway without controllers try about twenty peers for the names of ports.
const nameSourceTimeout = 10 * time.Second

// startGate delays the readiness that operators see until a gateway has the names of ports. The gateway serves meanwhile, but a
// rolling restart without controllers must not stop the last one that has them. It opens for good, also if no source is found.
type startGate struct {
	isOpen atomic.Bool
	// missingCount is the last argument of update, which has had that value since changedAt.
	missingCount int
	changedAt    time.Time
}

// update takes the number of shards whose names a ready gateway has yet to load.
func (g *startGate) update(now time.Time, missingCount int) {
	if missingCount != g.missingCount {
		g.missingCount, g.changedAt = missingCount, now
	}
	if missingCount == 0 || now.Sub(g.changedAt) >= nameSourceTimeout {
		g.isOpen.Store(true)
	}
}
