// Package machine implements the controller's replicated state machines: System
// for shard 0, and Tenants for every other shard. They apply committed commands
// deterministically and publish the resulting changes in the feed.
package machine

import (
	"fmt"
	"sync"
	"sync/atomic"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/controller/audit"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/controller/requestlog"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/replication/feed"
)

// Publisher receives the changes of every shard. *feed.Source implements it.
type Publisher interface {
	Reset(shard, shardCount int, epoch, index uint64)
	Publish(shard int, index uint64, records []*feed.Record)
}

// base is what both state machines have.
type base struct {
	// Audit, if set before the first Apply or Restore, receives an entry for each change.
	Audit *audit.Store

	shardIndex, shardCount int
	publisher              Publisher
	// supervisor is nil unless a node drives the state machine.
	supervisor *raftnode.Supervisor
	// featureVersion is the highest feature version of an applied entry.
	featureVersion atomic.Uint32
	// clockMs is a copy of the request log's clock.
	clockMs atomic.Int64

	// mutex guards the following fields and the state of the embedding machine.
	mutex    sync.RWMutex
	position raftnode.Position
	requests *requestlog.Log
	hash     stateHash
	lineage  lineage
	// applyingTenant is the tenant of the write that is being applied, or has panicked.
	applyingTenant string
}

// GetFeatureVersion returns the highest feature version of an applied entry, or 0 before the first command.
// That of the system shard is the cluster's feature version.
func (b *base) GetFeatureVersion() feature.Version { return feature.Version(b.featureVersion.Load()) }

// GetClockMs returns the clock of commandv1.Header.EarliestSendClockMs. It never waits for Apply.
func (b *base) GetClockMs() int64 { return b.clockMs.Load() }

// beginCommand applies the fields that all commands have. The caller holds the mutex.
// updateCounters must replace each ID counter with the result of its argument.
func (b *base) beginCommand(entry *raftnode.Entry, decoded command, updateCounters func(func(uint64) uint64)) {
	b.featureVersion.Store(max(b.featureVersion.Load(), decoded.GetFeatureVersion()))
	if report := decoded.GetStateReport(); report != nil {
		// The clock stands still, so that a shard without writes expires no results.
		b.hash.compareReport(report)
		return
	}
	b.lineage.lastCommandIndex, b.lineage.lastCommandTerm = entry.Index, entry.Term
	if b.GetFeatureVersion() >= feature.Version3 {
		previousTime := b.requests.GetLastEntryTime()
		updateCounters(func(counter uint64) uint64 { return advanceCounter(counter, previousTime, entry.Time) })
	}
	b.requests.AdvanceClock(entry.Time, b.GetFeatureVersion())
	b.clockMs.Store(b.requests.GetClockMs())
}

// hashChange ignores feature version 1, whose snapshots have no hash.
func (b *base) hashChange(change []byte) {
	if b.GetFeatureVersion() >= feature.Version2 {
		b.hash.addChange(change)
	}
}

// restoreBase installs what every snapshot has. The caller holds the mutex.
func (b *base) restoreBase(position raftnode.Position, snapshot *commandv1.SnapshotChunk, requests *requestlog.Log) {
	header := snapshot.GetHeader()
	b.lineage.ends = decodeLineageEnds(snapshot)
	b.requests = requests
	b.clockMs.Store(requests.GetClockMs())
	b.featureVersion.Store(header.GetFeatureVersion())
	b.Audit.RecordSkipped(b.getAuditProgress(position))
	b.resetPosition(position)
	b.hash.reset(header.GetStateHash())
}

// startEpoch is the part of raftnode.StateMachine.StartEpoch that both state machines have. The caller holds the mutex.
func (b *base) startEpoch(position raftnode.Position) {
	b.lineage.endEpoch(b.position.Epoch, b.requests.GetLastEntryTime())
	b.resetPosition(position)
}

// resetPosition declares a position that does not continue the published changes.
func (b *base) resetPosition(position raftnode.Position) {
	b.position = position
	b.lineage.lastCommandIndex, b.lineage.lastCommandTerm = position.Index, 0
	b.Audit.SetLineage(b.shardIndex, &commandv1.ShardLineage{Epoch: position.Epoch, Ends: b.lineage.ends})
	b.Audit.RecordApplied(b.getAuditProgress(position))
	b.hash.reset(0)
	b.publisher.Reset(b.shardIndex, b.shardCount, position.Epoch, position.Index)
}

// advancePosition publishes the records of the entry at index.
func (b *base) advancePosition(index uint64, records []*feed.Record) {
	for _, record := range records {
		b.hashChange(record.Data)
	}
	b.hash.finishEntry(index)
	b.position.Index = index
	b.Audit.RecordApplied(b.getAuditProgress(b.position))
	b.publisher.Publish(b.shardIndex, index, records)
}

func (b *base) getAuditProgress(position raftnode.Position) audit.Progress {
	return audit.Progress{
		ShardIndex:     b.shardIndex,
		Epoch:          position.Epoch,
		Index:          position.Index,
		Time:           b.requests.GetLastEntryTime(),
		FeatureVersion: b.GetFeatureVersion(),
	}
}

// GetRequestLogSize returns the size of the retained results in bytes.
func (b *base) GetRequestLogSize() int {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	return b.requests.Size()
}

type command interface {
	UnmarshalVT([]byte) error
	GetFeatureVersion() uint32
	GetStateReport() *commandv1.StateReport
}

var (
	systemCommandSchema = feature.GetSchema(&commandv1.SystemCommand{})
	tenantCommandSchema = feature.GetSchema(&commandv1.TenantCommand{})
	writeRequestSchema  = feature.GetSchema(&fathomv1.WriteRequest{})
)

// decodeCommand decodes a committed entry into message, whose type has this schema.
func (b *base) decodeCommand(entry *raftnode.Entry, schema *feature.Schema, message command) {
	b.stopOnUnknownContent(entry, message.UnmarshalVT(entry.Command))
	b.stopOnUnknownContent(entry, checkFeatureVersion(message.GetFeatureVersion()))
	b.stopOnUnknownContent(entry, schema.CheckFields(entry.Command, feature.Latest))
}

func checkFeatureVersion(version uint32) error {
	if version < uint32(feature.Version1) || version > uint32(feature.Latest) {
		return fmt.Errorf("feature version %d is not supported", version)
	}
	return nil
}

// stopOnUnknownContent panics if err is set, because a replica that skipped a part of entry would
// differ from the others.
func (b *base) stopOnUnknownContent(entry *raftnode.Entry, err error) {
	if err != nil {
		panic(containment.FatalError{Cause: fmt.Errorf("shard %d, log entry %d: %w", b.shardIndex, entry.Index, newUnknownContentError(err))})
	}
}

func newUnknownContentError(cause error) error {
	return fmt.Errorf("%w; this build supports feature versions up to %d, so upgrade it", cause, feature.Latest)
}

// mustSucceed panics on an error that only a defect in this process can cause.
func mustSucceed(err error) {
	if err != nil {
		panic(err)
	}
}
