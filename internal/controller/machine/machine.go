// Package machine implements the controller's replicated state machines: System
// for shard 0, and Tenants for every other shard. They apply committed commands
// deterministically and publish the resulting changes in the feed.
package machine

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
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
	shardIndex, shardCount int
	publisher              Publisher
	// featureVersion is the highest feature version of an applied entry.
	featureVersion atomic.Uint32

	// mutex guards the following fields and the state of the embedding machine.
	mutex    sync.RWMutex
	position raftnode.Position
	requests *requestlog.Log
}

// GetFeatureVersion returns the highest feature version of an applied entry, or 0 before the first command.
// That of the system shard is the cluster's feature version.
func (b *base) GetFeatureVersion() feature.Version { return feature.Version(b.featureVersion.Load()) }

// raiseFeatureVersion adopts the version of a command. The caller holds the mutex.
func (b *base) raiseFeatureVersion(version uint32) {
	b.featureVersion.Store(max(b.featureVersion.Load(), version))
}

// resetPosition declares a position that does not continue the published changes.
func (b *base) resetPosition(position raftnode.Position) {
	b.position = position
	b.publisher.Reset(b.shardIndex, b.shardCount, position.Epoch, position.Index)
}

// advancePosition publishes the records of the entry at index.
func (b *base) advancePosition(index uint64, records []*feed.Record) {
	b.position.Index = index
	b.publisher.Publish(b.shardIndex, index, records)
}

// GetRequestLogSize returns the size of the retained results in bytes.
func (b *base) GetRequestLogSize() int {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	return b.requests.Size()
}

// executeOnce returns the retained result of the request, or else calls execute
// and retains its result. Refusals are retained too: a delayed copy of a
// refused request must not take effect when the state has changed.
// A new refusal records tenantID, which is 0 for a request without an existing tenant.
func (b *base) executeOnce(header *commandv1.Header, tenantID uint64, execute func() (*commandv1.Result, error)) *commandv1.Result {
	key := requestlog.Key(header.GetKey())
	if contentHash, encoded, ok := b.requests.Find(key); ok {
		if contentHash != header.GetContentHash() {
			return &commandv1.Result{Error: NewWriteError(fathomv1.Outcome_OUTCOME_REFUSED, errRequestIDReused), RefusedTenantId: tenantID}
		}
		result := &commandv1.Result{}
		mustSucceed(result.UnmarshalVT(encoded))
		return result
	}
	result := &commandv1.Result{Error: header.GetRefusal(), RefusedTenantId: tenantID}
	if result.GetError() == nil {
		var err error
		if result, err = execute(); err != nil {
			result = &commandv1.Result{Error: NewWriteError(fathomv1.Outcome_OUTCOME_REFUSED, err), RefusedTenantId: tenantID}
		}
	}
	b.requests.Add(key, header.GetContentHash(), result)
	return result
}

var errRequestIDReused = connect.NewError(connect.CodeInvalidArgument, errors.New("request_id: already used by a request with different content"))

// NewHeader returns the header of a request whose ID is unique within scope, and whose encoding is content.
func NewHeader(scope, requestID string, content []byte, tokenID uint64) *commandv1.Header {
	key := sha256.Sum256([]byte(scope + "\x00" + requestID))
	contentHash := sha256.Sum256(content)
	return &commandv1.Header{Key: key[:requestlog.KeySize], ContentHash: binary.LittleEndian.Uint64(contentHash[:]), TokenId: tokenID}
}

type command interface {
	UnmarshalVT([]byte) error
	GetFeatureVersion() uint32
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

// stopOnUnknownContent panics if err is set, because a replica that skipped a part of entry would differ from the others.
func (b *base) stopOnUnknownContent(entry *raftnode.Entry, err error) {
	if err != nil {
		panic(fmt.Sprintf("shard %d, log entry %d: %v; this build supports feature versions up to %d, so upgrade it",
			b.shardIndex, entry.Index, err, feature.Latest))
	}
}

// mustSucceed panics on an error that only a defect in this process can cause.
func mustSucceed(err error) {
	if err != nil {
		panic(err)
	}
}
