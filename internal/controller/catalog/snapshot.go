package catalog

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/resource"
)

// entriesPerChunk is the number of names or settings in a snapshot chunk.
const entriesPerChunk = 1024

// storedKindBits is the part of statev1.Name.Scope that is not the tenant ID. Its highest value stands for every generic kind.
const storedKindBits = 3

// encodeScope returns the fields Scope and GenericKind of a statev1.Name.
func encodeScope(tenantID uint64, kind resource.KindID) (storedScope uint64, genericKind uint32) {
	if kind < resource.FirstGenericKindID {
		return tenantID<<storedKindBits | uint64(kind), 0
	}
	return tenantID<<storedKindBits | uint64(resource.FirstGenericKindID), uint32(kind)
}

func decodeScope(name *statev1.Name) (scope, error) {
	kind, err := resource.FindKind(max(uint32(name.Scope%(1<<storedKindBits)), name.GenericKind))
	if err != nil {
		return 0, err
	}
	return makeScope(name.Scope>>storedKindBits, kind.ID), nil
}

// Snapshot is an immutable capture of a Shard. Its format version is the replica's.
type Snapshot struct {
	replica  *model.Snapshot
	names    iter.Seq[nameEntry]
	settings []*statev1.TenantSettings
	epoch    uint64
	// isDeleted has the tenants whose entries in names are left out.
	isDeleted  map[uint64]bool
	releases   []AddressRelease
	shardIndex int
}

// Capture returns the current state, at the cost of model.Shard.Capture.
func (s *Shard) Capture() *Snapshot {
	return &Snapshot{
		s.replica.Capture(), s.names.capture(), slices.Collect(maps.Values(s.settings)), s.epoch, s.collectDeletedTenantIDs(),
		s.addressReleases.Capture(), s.replica.Index(),
	}
}

// collectDeletedTenantIDs returns the set of the deleted tenants that may still have names.
func (s *Shard) collectDeletedTenantIDs() map[uint64]bool {
	isDeleted := map[uint64]bool{}
	for _, tenantID := range s.deletedTenantIDs {
		isDeleted[tenantID] = true
	}
	return isDeleted
}

// Chunks iterates over encoded statev1.CatalogChunk messages, which the caller
// may retain. It may run concurrently with writes to the shard.
func (s *Snapshot) Chunks() iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for encoded, err := range s.replica.Chunks() {
			if err == nil {
				encoded, err = (&statev1.CatalogChunk{ReplicaChunk: encoded}).MarshalVT()
			}
			if !yield(encoded, err) {
				return
			}
		}
		for settings := range slices.Chunk(s.settings, entriesPerChunk) {
			if !yield((&statev1.CatalogChunk{Settings: settings}).MarshalVT()) {
				return
			}
		}
		for releases := range slices.Chunk(s.releases, entriesPerChunk) {
			if !yield((&statev1.CatalogChunk{AddressReleases: encodeReleases(releases)}).MarshalVT()) {
				return
			}
		}
		chunk := &statev1.CatalogChunk{}
		messages := make([]statev1.Name, entriesPerChunk)
		nameCount := uint64(0)
		for entry := range s.names {
			tenantID := entry.scope.getTenantID(s.shardIndex)
			if s.isDeleted[tenantID] {
				continue
			}
			message := &messages[len(chunk.Names)]
			message.Scope, message.GenericKind = encodeScope(tenantID, entry.scope.kind())
			message.Id = entry.id
			message.Name = entry.name
			nameCount++
			chunk.Names = append(chunk.Names, message)
			if len(chunk.Names) == entriesPerChunk {
				if !yield(chunk.MarshalVT()) {
					return
				}
				chunk.Names = chunk.Names[:0]
			}
		}
		chunk.Last = true
		chunk.NameCount = nameCount
		chunk.Epoch = s.epoch
		chunk.HasAllReleases = true
		yield(chunk.MarshalVT())
	}
}

// Loader builds a Shard from the chunks of a snapshot.
type Loader struct {
	shard      *Shard
	replica    *model.Loader
	names      *nameLoader
	isComplete bool
	// Unless hasAllReleases is true, Finish adds a release of everything. It keeps the others, which release 5 needs after a rollback.
	releases       []AddressRelease
	hasAllReleases bool
}

// NewLoader returns a Loader for the tenant shard with this index.
func NewLoader(index int) *Loader {
	shard := NewShard(index)
	return &Loader{shard: shard, replica: model.NewLoader(index, replicaOptions), names: newNameLoader(&shard.names)}
}

// Load adds the next chunk, and does not retain it.
func (l *Loader) Load(encoded []byte) error {
	var chunk statev1.CatalogChunk
	if err := chunk.UnmarshalVT(encoded); err != nil {
		return fmt.Errorf("decode catalog snapshot chunk: %w", err)
	}
	if len(chunk.ReplicaChunk) > 0 {
		return l.replica.Load(chunk.ReplicaChunk)
	}
	for _, settings := range chunk.Settings {
		l.shard.settings[settings.TenantId] = settings
	}
	l.releases = append(l.releases, decodeReleases(chunk.AddressReleases)...)
	for _, name := range chunk.Names {
		namespace, err := decodeScope(name)
		if err != nil {
			return fmt.Errorf("name %q in catalog snapshot: %w", name.Name, err)
		}
		l.names.addEntry(nameEntry{namespace, name.Id, name.Name})
	}
	if chunk.Last {
		l.names.flush()
	}
	if count := l.shard.names.countNames(); chunk.Last && uint64(count) != chunk.NameCount {
		return fmt.Errorf("catalog snapshot has %d names, expected %d", count, chunk.NameCount)
	}
	l.isComplete, l.hasAllReleases = chunk.Last, chunk.HasAllReleases
	l.shard.epoch = chunk.Epoch
	return nil
}

// Finish returns the shard, or an error if chunks are missing.
func (l *Loader) Finish() (shard *Shard, err error) {
	if !l.isComplete {
		return nil, errors.New("catalog snapshot does not end with its last chunk")
	}
	l.shard.replica, err = l.replica.Finish()
	if err != nil {
		return nil, err
	}
	for tenant := range l.shard.replica.Tenants() {
		l.shard.usages[tenant.ID()] = computeUsage(tenant, l.shard.settings[tenant.ID()])
		if !l.hasAllReleases {
			l.releases = append(l.releases, NewTenantRelease(tenant.ID(), tenant.Version(), math.MaxUint64))
		}
	}
	l.shard.addressReleases.Load(l.releases)
	for entry := range l.shard.names.iterate(tenantScope, "") {
		l.shard.updateDirectory(entry.name, entry.id)
	}
	return l.shard, nil
}
