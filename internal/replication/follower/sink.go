package follower

import (
	"errors"
	"fmt"
	"runtime/debug"

	"golang.org/x/sync/errgroup"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/replication/feed"
)

// sink applies the feed to a follower's state. It decodes without the lock, and applies with the write lock.
type sink struct {
	*Follower
	loaders map[int]*shardLoader
	lock    *sinkLock
	status  *statusWriter
}

func newSink(f *Follower) sink {
	lock := &sinkLock{locker: &f.RWMutex}
	handleStatus := func(status model.FeedStatus) { f.config.Observer.HandleStatus(status) }
	return sink{Follower: f, loaders: map[int]*shardLoader{}, lock: lock, status: &statusWriter{lock: lock, handleStatus: handleStatus}}
}

// stopIfUnknown returns err, and makes Run return it too if it reports content from a newer release.
func (s sink) stopIfUnknown(err error) error {
	if errors.Is(err, model.ErrUnknownContent) {
		select {
		case s.fatalErrors <- fmt.Errorf("cannot follow the feed: %w", err):
		default:
		}
	}
	return err
}

func (s sink) StartSnapshot(shard int) {
	options := model.Options{IndexHosts: s.config.IndexHosts, IndexRules: true, IndexLabels: s.config.IndexLabels}
	s.loaders[shard] = newShardLoader(shard, options, s.State.Failures)
}

func (s sink) AddChunk(shard int, chunk []byte) { s.loaders[shard].addChunk(chunk) }

func (s sink) InstallSnapshots(shards []int, positions model.Positions, registryRecords []*feed.Record) error {
	// Only the sink replaces the registry and the shards, so it reads their addresses without the lock.
	state := model.State{
		Registry:  s.State.Registry,
		Shards:    make([]*model.Shard, len(positions.Indexes)),
		Positions: positions,
		Failures:  s.State.Failures,
	}
	copy(state.Shards, s.State.Shards)
	var group errgroup.Group
	for _, shard := range shards {
		loader := s.loaders[shard]
		delete(s.loaders, shard)
		group.Go(func() error {
			if err := loader.finish(&state, shard); err != nil {
				return s.stopIfUnknown(fmt.Errorf("load shard %d: %w", shard, err))
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	registryIndex := positions.Indexes[model.SystemShard]
	if err := state.ApplyBatch(model.SystemShard, registryIndex, registryRecords, model.NopObserver{}); err != nil {
		return s.stopIfUnknown(err)
	}
	s.Lock()
	defer s.Unlock()
	state.IsUnverified, state.IsUnlisted, state.Provisional = s.State.IsUnverified, s.State.IsUnlisted, s.State.Provisional
	*s.State = state
	s.reportQuarantinedTenants()
	s.adoptPolicy()
	s.lister.handleSystemChange()
	s.config.Observer.HandleSnapshot(shards)
	// Decoding leaves about as much garbage as the state's own size.
	go debug.FreeOSMemory()
	return nil
}

// adoptPolicy is called before the write lock is released, so that no host or member gets a packet key that was added
// after its revocation. The renewer logs a failure.
func (s sink) adoptPolicy() {
	_ = s.config.Credentials.UpdatePolicy(s.State.Registry.PacketKeys().GetCertificatePolicy())
}

// minParallelRecordCount records take 0.2 ms to decode, which is worth waking another processor.
const minParallelRecordCount = 256

// decodeBatches divides a backlog among the processors.
func decodeBatches(batches []*feedv1.Batch) ([][]model.DecodedRecord, error) {
	decoded := make([][]model.DecodedRecord, len(batches))
	decodeRange := func(start, end int) (err error) {
		for offset := start; offset < end && err == nil; offset++ {
			decoded[offset], err = model.DecodeBatch(int(batches[offset].Shard), batches[offset].Records)
		}
		return err
	}
	var group errgroup.Group
	var assignedCount, recordCount int
	for offset, batch := range batches {
		if recordCount >= minParallelRecordCount {
			start := assignedCount
			group.Go(func() error { return decodeRange(start, offset) })
			assignedCount = offset
			recordCount = 0
		}
		recordCount += len(batch.Records)
	}
	err := decodeRange(assignedCount, len(batches))
	return decoded, errors.Join(group.Wait(), err)
}

func (s sink) ApplyBatches(batches []*feedv1.Batch) (appliedCount int, err error) {
	decoded, err := decodeBatches(batches)
	if err != nil {
		return 0, s.stopIfUnknown(err)
	}
	defer s.lock.release()
	for offset, batch := range batches {
		s.lock.acquire()
		err := s.State.ApplyDecoded(int(batch.Shard), batch.Index, decoded[offset], s.config.Observer)
		if batch.Shard == model.SystemShard {
			s.adoptPolicy()
			s.lister.handleSystemChange()
		}
		if err != nil {
			return offset, s.stopIfUnknown(err)
		}
	}
	s.status.applyPending()
	if s.State.HasDeferredWork() {
		s.workDeferred.Broadcast()
	}
	return len(batches), nil
}

func (s sink) ApplyStatus(status model.FeedStatus) { s.status.submitStatus(status) }
