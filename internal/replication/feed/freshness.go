package feed

import (
	"errors"
	"slices"
	"sync"
	"time"
)

// freshness records when each shard was last known to be current with its quorum.
// It has its own lock, so it can be read while the sink's lock is held.
type freshness struct {
	mutex sync.Mutex
	// currentAt and hasCaughtUp are indexed by shard.
	currentAt   []time.Time
	hasCaughtUp []bool
	isReady     bool
	// freshOfferAt is the last time at which an upstream offered a current shard.
	freshOfferAt time.Time
}

// record notes that the sink has everything that shard had committed at currentAt.
func (f *freshness) record(shard, shardCount int, currentAt time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.currentAt) != shardCount {
		f.currentAt = make([]time.Time, shardCount)
		f.hasCaughtUp = make([]bool, shardCount)
	}
	if currentAt.After(f.currentAt[shard]) {
		f.currentAt[shard] = currentAt
	}
}

// markCaughtUp notes that the sink has reached the source of shard. It follows a call of record.
func (f *freshness) markCaughtUp(shard int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.hasCaughtUp[shard] = true
	f.isReady = f.isReady || !slices.Contains(f.hasCaughtUp, false)
}

func (f *freshness) getAge(selectTime func([]time.Time) time.Time) time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.currentAt) == 0 {
		return UnknownStaleness
	}
	return min(time.Since(selectTime(f.currentAt)), UnknownStaleness)
}

// GetStaleness returns the highest staleness of any shard: the time since it was last known to be current.
func (f *freshness) GetStaleness() time.Duration {
	return f.getAge(func(times []time.Time) time.Time { return slices.MinFunc(times, time.Time.Compare) })
}

// GetMinStaleness returns the lowest staleness of any shard. It is high if this
// process is cut off, and not if some shards have an election or lack a quorum.
func (f *freshness) GetMinStaleness() time.Duration {
	return f.getAge(func(times []time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) })
}

// GetShardStaleness returns the time since shard was last known to be current with its quorum.
func (f *freshness) GetShardStaleness(shard int) time.Duration {
	return f.getAge(func(times []time.Time) time.Time {
		if shard >= len(times) {
			return time.Time{}
		}
		return times[shard]
	})
}

func (f *freshness) recordFreshOffer() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.freshOfferAt = time.Now()
}

// GetFreshOfferAge returns the time since a source last offered a current shard.
func (f *freshness) GetFreshOfferAge() time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return time.Since(f.freshOfferAt)
}

// isBehindOffers reports whether the process is stale although it was recently offered current shards.
func (f *freshness) isBehindOffers() bool {
	staleness := f.GetMinStaleness()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	// Offers stay fresh for FreshnessLimit after the loss of a quorum.
	return staleness-time.Since(f.freshOfferAt) > 2*FreshnessLimit && time.Since(f.freshOfferAt) < snapshotChunkTimeout
}

// CheckReadiness returns nil once every shard has caught up with a source.
func (f *freshness) CheckReadiness() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.isReady {
		return errors.New("the process has not caught up with the feed")
	}
	return nil
}
