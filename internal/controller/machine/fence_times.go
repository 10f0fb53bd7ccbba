package machine

import (
	"maps"
	"sync"
	"time"

	"fathom.example/fathom/internal/network/geneve"
)

// FenceTimes holds when this replica applied the recent fences below feature.Version5, whose log has no confirmations,
// so that a delay stands for one. It never affects the result of a command, and is safe for concurrent use.
type FenceTimes struct {
	mutex    sync.Mutex
	byHostID map[uint64]time.Time
}

// RecordFence is called when the fence of hostID is applied.
func (f *FenceTimes) RecordFence(hostID uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.byHostID == nil {
		f.byHostID = map[uint64]time.Time{}
	}
	now := time.Now()
	maps.DeleteFunc(f.byHostID, func(_ uint64, fencedAt time.Time) bool { return now.Sub(fencedAt) >= geneve.FenceNoticeDelay })
	f.byHostID[hostID] = now
}

// GetNoticeDelay returns the time for which hostID may still be unaware of its fence, or 0.
func (f *FenceTimes) GetNoticeDelay(hostID uint64) time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return max(0, time.Until(f.byHostID[hostID].Add(geneve.FenceNoticeDelay)))
}
