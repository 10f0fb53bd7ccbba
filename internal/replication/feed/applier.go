package feed

import (
	"log/slog"
	"slices"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/model"
)

const (
	// maxQueuedBytes bounds the changes of one shard that wait for the registry. See isQueueFull for snapshots.
	maxQueuedBytes = 32 << 20
	// maxMergedRecordCount bounds the batches that are merged to save calls of the sink.
	maxMergedRecordCount = 32
)

// Sink receives the feed. Its methods are called sequentially.
type Sink interface {
	// StartSnapshot begins a new state of shard beside the current one, and discards any that was not installed.
	StartSnapshot(shard int)
	// AddChunk receives the chunks of a shard's snapshot in order, and may retain them.
	AddChunk(shard int, chunk []byte)
	// InstallSnapshots atomically replaces shards with their snapshots, after which the whole state is at positions.
	// It first applies registryRecords to the system shard's snapshot. All shards are replaced when the epoch changes.
	InstallSnapshots(shards []int, positions model.Positions, registryRecords []*Record) error
	// ApplyBatches applies batches in order until one fails. A snapshot then replaces the shards of the others.
	ApplyBatches(batches []*feedv1.Batch) (appliedCount int, err error)
	// ApplyStatus is called when the status has changed, but not before the first snapshots are installed.
	ApplyStatus(model.FeedStatus)
}

type shardPhase uint8

const (
	phaseNeedsSnapshot shardPhase = iota
	phaseReceivingSnapshot
	// phaseAwaitingInstall means that the snapshot is complete, and waits for those of other shards.
	phaseAwaitingInstall
	phaseFollowing
)

// shardProgress is what a subscriber has received of one shard.
type shardProgress struct {
	phase shardPhase
	// receivedIndex is that of the last batch or snapshot. The next snapshot must not be older.
	receivedIndex uint64
	lastRecord    *Record
	snapshot      *feedv1.SnapshotStart
	// snapshotBytes is the size of the chunks that have arrived and are not installed.
	snapshotBytes int
	// queue holds the batches that the sink has not applied.
	queue       []*feedv1.Batch
	queuedBytes int
}

// canResume reports whether another source could continue at receivedIndex.
func (p *shardProgress) canResume() bool { return p.phase >= phaseAwaitingInstall }

func (p *shardProgress) requireSnapshot() { *p = shardProgress{receivedIndex: p.receivedIndex} }

// applier passes what has been received to the sink, in an order in which no record precedes its registry position.
type applier struct {
	sink Sink
	// relay, if not nil, republishes what the sink has applied.
	relay *Source
	// epoch is that of shards. It is ahead of applied.Epoch while the snapshots of a new epoch arrive.
	epoch   uint64
	shards  []shardProgress
	applied model.Positions
}

// isEpochInstalled reports whether the sink's state belongs to the epoch that is being received.
func (a *applier) isEpochInstalled() bool {
	return len(a.applied.Indexes) > 0 && a.applied.Epoch == a.epoch
}

// startEpoch discards everything that the sink has not applied.
func (a *applier) startEpoch(epoch uint64, shardCount int) {
	a.epoch = epoch
	a.shards = make([]shardProgress, shardCount)
	if a.isEpochInstalled() {
		for shard, index := range a.applied.Indexes {
			a.shards[shard] = shardProgress{phase: phaseFollowing, receivedIndex: index}
		}
	}
}

func (a *applier) receiveChunk(chunk *feedv1.SnapshotChunk) {
	shard := int(chunk.Shard)
	progress := &a.shards[shard]
	switch {
	case chunk.Start != nil && chunk.Start.Index >= progress.receivedIndex:
		*progress = shardProgress{phase: phaseReceivingSnapshot, receivedIndex: chunk.Start.Index, snapshot: chunk.Start}
		a.sink.StartSnapshot(shard)
	case progress.phase != phaseReceivingSnapshot:
	case chunk.IsLast:
		progress.phase = phaseAwaitingInstall
	default:
		progress.snapshotBytes += len(chunk.Data)
		a.sink.AddChunk(shard, chunk.Data)
	}
}

// receiveBatch ignores a batch that does not continue the shard or finds its queue full. The shard then
// falls behind, and is subscribed to again. It skips known records, because sources divide batches differently.
func (a *applier) receiveBatch(batch *feedv1.Batch) {
	progress := &a.shards[batch.Shard]
	isNext := batch.PreviousIndex <= progress.receivedIndex && batch.Index > progress.receivedIndex
	if !isNext || progress.phase == phaseNeedsSnapshot || a.isQueueFull(progress) {
		return
	}
	for len(batch.Records) > 0 && batch.Records[0].Index <= progress.receivedIndex {
		batch.Records = batch.Records[1:]
	}
	progress.receivedIndex = batch.Index
	progress.queuedBytes += getRecordBytes(batch)
	if count := len(batch.Records); count > 0 {
		progress.lastRecord = batch.Records[count-1]
	}
	if count := len(progress.queue); count > 0 {
		last := progress.queue[count-1]
		if len(last.Records)+len(batch.Records) <= maxMergedRecordCount && a.hasRegistryFor(batch) {
			last.Index = batch.Index
			last.Records = append(last.Records, batch.Records...)
			return
		}
	}
	progress.queue = append(progress.queue, batch)
}

func getRecordBytes(batch *feedv1.Batch) (byteCount int) {
	for _, record := range batch.Records {
		byteCount += len(record.Data) + entryOverhead
	}
	return byteCount
}

// hasRegistryFor reports whether batch may follow the batches of the system shard that can be applied now.
func (a *applier) hasRegistryFor(batch *feedv1.Batch) bool {
	if !a.isEpochInstalled() {
		return false
	}
	registryIndex := a.applied.Indexes[model.SystemShard]
	if system := &a.shards[model.SystemShard]; system.phase == phaseFollowing {
		registryIndex = system.receivedIndex
	}
	return !slices.ContainsFunc(batch.Records, func(record *Record) bool { return record.RegistryIndex > registryIndex })
}

// applyReceived gives the sink everything that it can take.
func (a *applier) applyReceived() {
	a.applyBatches()
	if shards := a.listInstallableShards(); len(shards) > 0 {
		a.installSnapshots(shards)
		a.applyBatches()
	}
}

// applyBatches relies on the system shard being the first.
func (a *applier) applyBatches() {
	var batches []*feedv1.Batch
	for shard := range a.shards {
		progress := &a.shards[shard]
		for len(progress.queue) > 0 && progress.phase == phaseFollowing && a.hasRegistryFor(progress.queue[0]) {
			batches = append(batches, progress.queue[0])
			progress.queuedBytes -= getRecordBytes(progress.queue[0])
			progress.queue[0] = nil
			progress.queue = progress.queue[1:]
		}
	}
	if len(batches) == 0 {
		return
	}
	appliedCount, err := a.sink.ApplyBatches(batches)
	for _, batch := range batches[:appliedCount] {
		a.applied.Indexes[batch.Shard] = batch.Index
		if a.relay != nil {
			a.relay.Publish(int(batch.Shard), batch.Index, batch.Records)
		}
	}
	if err != nil {
		slog.Error("cannot apply the feed; loading a snapshot", "shard", batches[appliedCount].Shard, "error", err)
		for _, batch := range batches[appliedCount:] {
			a.shards[batch.Shard].requireSnapshot()
		}
	}
}

// listInstallableShards returns the shards with a complete snapshot, or nil while those must wait. Snapshots that
// arrive together are installed together, because each installation makes a frontend rebuild every slice.
func (a *applier) listInstallableShards() (shards []int) {
	for shard := range a.shards {
		progress := &a.shards[shard]
		switch {
		case progress.phase == phaseReceivingSnapshot, progress.phase == phaseNeedsSnapshot && !a.isEpochInstalled():
			return nil
		case progress.phase == phaseAwaitingInstall:
			system := &a.shards[model.SystemShard]
			if !system.canResume() || progress.snapshot.RegistryIndex > system.receivedIndex {
				return nil
			}
			shards = append(shards, shard)
		}
	}
	return shards
}

func (a *applier) installSnapshots(shards []int) {
	positions := model.Positions{Epoch: a.epoch, Indexes: make([]uint64, len(a.shards))}
	copy(positions.Indexes, a.applied.Indexes)
	for _, shard := range shards {
		positions.Indexes[shard] = a.shards[shard].snapshot.Index
	}
	// The snapshot of a tenant shard may name hosts that were enrolled after the system shard's snapshot.
	var registryRecords []*Record
	if system := &a.shards[model.SystemShard]; system.phase == phaseAwaitingInstall {
		for _, batch := range system.queue {
			registryRecords = append(registryRecords, batch.Records...)
		}
		system.queue = nil
		system.queuedBytes = 0
		positions.Indexes[model.SystemShard] = system.receivedIndex
	}
	if err := a.sink.InstallSnapshots(shards, positions.Clone(), registryRecords); err != nil {
		slog.Error("cannot load the feed snapshot", "shards", shards, "error", err)
		for _, shard := range shards {
			a.shards[shard].requireSnapshot()
		}
		return
	}
	a.applied = positions
	for _, shard := range shards {
		a.shards[shard].phase = phaseFollowing
		a.shards[shard].snapshotBytes = 0
		if a.relay != nil {
			a.relay.Reset(shard, len(a.shards), a.epoch, positions.Indexes[shard])
		}
	}
	slog.Info("loaded feed snapshot", "epoch", a.epoch, "shards", shards)
}
