package simulation

import (
	"slices"
	"time"

	"fathom.example/fathom/internal/model"
)

// maxSnapshotLag is the number of records per shard by which a starting replica may be behind.
const maxSnapshotLag = 10

// subscriber is the replica of a frontend or gateway, with its lagging feed.
type subscriber struct {
	*simulation
	name string
	// state is nil while the process is down.
	state    *model.State
	observer model.Observer
	// handleAdvance is called after state has advanced.
	handleAdvance func()

	maxFeedDelay time.Duration
	stalledUntil [shardCount]time.Duration
	// isFeedCut discards the records that are due.
	isFeedCut bool
	// startPositions, if it has indexes, replaces the random lag of the next snapshot.
	startPositions model.Positions
}

func newSubscriber(s *simulation, name string, handleAdvance func()) *subscriber {
	added := &subscriber{
		simulation: s, name: name, handleAdvance: handleAdvance,
		maxFeedDelay: drawElement(s, 2*time.Millisecond, 30*time.Millisecond, 300*time.Millisecond),
	}
	s.controller.subscribers = append(s.controller.subscribers, added)
	return added
}

func (s *subscriber) isRunning() bool { return s.state != nil }

func (s *subscriber) isStalled() bool { return s.now < slices.Max(s.stalledUntil[:]) }

// scheduleRecord delivers the log of shard up to index after a random delay, and after any stall.
func (s *subscriber) scheduleRecord(shard int, index uint64) {
	s.scheduleAt(max(s.now+s.maxFeedDelay-s.drawDuration(s.maxFeedDelay/2), s.stalledUntil[shard]), func() {
		if s.isRunning() && !s.isFeedCut {
			s.applyRecords(s.state, shard, index, s.observer)
			s.handleAdvance()
		}
	})
}

func (s *subscriber) applyRecords(state *model.State, shard int, index uint64, observer model.Observer) {
	if shard != model.SystemShard {
		// The feed delivers a change after the registry position against which it was validated.
		s.applyRecords(state, model.SystemShard, uint64(len(s.controller.logs[model.SystemShard])), observer)
	}
	if applied := state.Positions.Indexes[shard]; applied < index {
		mustSucceed(state.ApplyBatch(shard, index, s.controller.logs[shard][applied:index], observer))
	}
}

// applyPositions advances state to positions, which another replica has had, and no further.
func (s *subscriber) applyPositions(state *model.State, positions model.Positions, observer model.Observer) {
	for shard, index := range positions.Indexes {
		if applied := state.Positions.Indexes[shard]; applied < index {
			mustSucceed(state.ApplyBatch(shard, index, s.controller.logs[shard][applied:index], observer))
		}
	}
}

// buildSnapshot returns a state that is up to maxLag records behind in each shard, and schedules those records.
func (s *subscriber) buildSnapshot(maxLag int) *model.State {
	state := model.NewState(shardCount, model.Options{IndexHosts: true, IndexRules: true, IndexLabels: true})
	s.applyPositions(state, s.startPositions, model.NopObserver{})
	for shard, log := range s.controller.logs {
		if s.startPositions.Indexes == nil {
			s.applyRecords(state, shard, uint64(max(0, len(log)-s.random.IntN(maxLag+1))), model.NopObserver{})
		}
		s.scheduleRecord(shard, uint64(len(log)))
	}
	s.startPositions = model.Positions{}
	return state
}

// reloadSnapshot replaces the state of a running process, as when no source retains its position.
func (s *subscriber) reloadSnapshot() {
	if s.isRunning() {
		snapshot := s.buildSnapshot(0)
		shard := s.random.IntN(shardCount)
		s.tracef("%s loads a snapshot of shard %d, or of all if that is the system shard", s.name, shard)
		if snapshot.Positions.Indexes[model.SystemShard] != s.state.Positions.Indexes[model.SystemShard] {
			shard = model.SystemShard
		}
		if shard == model.SystemShard {
			*s.state = *snapshot
		} else {
			s.state.Shards[shard] = snapshot.Shards[shard]
			s.state.Positions.Indexes[shard] = snapshot.Positions.Indexes[shard]
		}
		s.observer.HandleSnapshot([]int{shard})
		s.handleAdvance()
	}
}
