package model

import (
	"cmp"
	"fmt"
	"math"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/model/resource"
)

// State is the registry and every tenant shard at known positions. It has no lock and does no I/O.
type State struct {
	Registry *Registry
	// Shards is indexed by shard; the system shard's element is nil. It is empty before the first snapshot.
	Shards    []*Shard
	Positions Positions
	// IsUnverified is true while the replica may be behind a position that a wait has declared in force. The server then
	// decides no packet and resolves no direct rule. Package listing maintains it.
	IsUnverified bool
	// IsUnlisted is true while the server list omits this server. A frontend then resolves no direct rule either.
	IsUnlisted bool
	// Provisional is set while the verification of the replica relies on the server's disk.
	Provisional *ProvisionalStart
	// Failures, if set, contains a panic in the work for one tenant, here and in the readers of the state.
	Failures *containment.Recorder

	delta             Delta
	prefetcher        changePrefetcher
	lastDeferredShard int
	registryHistory   registryHistory
}

// Observer is told of each change right after State has applied it. Arguments
// other than FeedStatus are valid only during the call.
type Observer interface {
	// HandleSnapshot reports that the state of shards was replaced. The registry may have advanced too. A new epoch
	// replaces every shard.
	HandleSnapshot(shards []int)
	// HandleChange reports the change at index of a tenant shard.
	HandleChange(shard int, index uint64, delta *Delta)
	HandleRegistryChange(change *statev1.RegistryChange)
	// HandleBatchEnd reports that the position of shard has advanced, with or without changes.
	HandleBatchEnd(shard int)
	HandleStatus(status FeedStatus)
}

// NewState returns the state of an empty cluster of shardCount shards, the system shard included.
func NewState(shardCount int, options Options) *State {
	state := &State{Registry: NewRegistry(), Shards: make([]*Shard, shardCount)}
	state.Positions.Indexes = make([]uint64, shardCount)
	for shard := SystemShard + 1; shard < shardCount; shard++ {
		state.Shards[shard] = NewShard(shard, options)
	}
	return state
}

// GetShard returns the shard that holds the tenant or port with id, or nil.
func (s *State) GetShard(id uint64) *Shard {
	if shard := ShardOfID(id); shard < len(s.Shards) {
		return s.Shards[shard]
	}
	return nil
}

// GetTenant returns nil if the tenant is deleted, quarantined or not yet known.
func (s *State) GetTenant(tenantID uint64) *Tenant {
	if shard := s.GetShard(tenantID); shard != nil {
		return shard.Tenant(tenantID)
	}
	return nil
}

// IsTenantDeleted distinguishes a deleted tenant from one that is not yet known.
func (s *State) IsTenantDeleted(tenantID uint64) bool {
	shard := s.GetShard(tenantID)
	return shard != nil && shard.IsDeleted(tenantID)
}

// UnknownEpoch is the sliceEpoch of a host that has no slice, or has not said of which epoch it is.
const UnknownEpoch = math.MaxUint64

// IsHostRetired reports whether a host is fenced, deleted, or discarded by a restore or recovery. sliceEpoch is the epoch
// of the host's slice. An epoch starts with all the earlier hosts that it will ever have, so that identifies a discarded
// host even if the ID counter is behind the host's ID, as it is after a restore with a slow clock.
func (s *State) IsHostRetired(hostID, sliceEpoch uint64) bool {
	if host, isRegistered := s.Registry.Host(hostID); isRegistered {
		return host.Fenced
	}
	return s.Registry.IsDeleted(hostID) || sliceEpoch < s.Positions.Epoch
}

// DecodedRecord is a feed record that this build knows completely.
type DecodedRecord struct {
	index uint64
	// One of the two is set.
	change         *statev1.Change
	registryChange *statev1.RegistryChange
	rules          []Rule
	// failure is set if decoding has panicked. Of change, only the tenant's ID is then valid.
	failure error
}

// DecodeBatch decodes records of shard. It reads no state, so it needs no lock.
func DecodeBatch(shard int, records []*feedv1.Record) ([]DecodedRecord, error) {
	decoded := make([]DecodedRecord, len(records))
	for offset, record := range records {
		if err := decoded[offset].decodeContained(shard, record); err != nil {
			return nil, fmt.Errorf("record %d of shard %d: %w", record.Index, shard, err)
		}
	}
	return decoded, nil
}

func (r *DecodedRecord) decode(shard int, record *feedv1.Record) error {
	r.index = record.Index
	if shard == SystemShard {
		containment.InjectPanic(containment.SiteDecode, SystemShard)
		r.registryChange = &statev1.RegistryChange{}
		return cmp.Or(resource.CheckContent(registryChangeSchema, record.Data), r.registryChange.UnmarshalVT(record.Data))
	}
	r.change = &statev1.Change{}
	err := cmp.Or(resource.CheckContent(changeSchema, record.Data), r.change.UnmarshalVT(record.Data))
	if err == nil {
		containment.InjectPanic(containment.SiteDecode, r.change.TenantId)
		r.rules, err = decodeRules(r.change)
	}
	return err
}

// ApplyBatch is DecodeBatch followed by ApplyDecoded.
func (s *State) ApplyBatch(shard int, index uint64, records []*feedv1.Record, observer Observer) error {
	decoded, err := DecodeBatch(shard, records)
	if err != nil {
		return err
	}
	return s.ApplyDecoded(shard, index, decoded, observer)
}

// ApplyDecoded applies records, which advance shard to index, and notifies observer.
// After an error, each record is either applied completely or not at all.
func (s *State) ApplyDecoded(shard int, index uint64, records []DecodedRecord, observer Observer) error {
	for offset, record := range records {
		if offset%maxPrefetchedChangeCount == 0 {
			s.prefetchChanges(s.Shards[shard], records[offset:min(len(records), offset+maxPrefetchedChangeCount)])
		}
		if err := s.applyRecord(shard, record, observer); err != nil {
			return fmt.Errorf("record %d of shard %d: %w", record.index, shard, err)
		}
	}
	s.Positions.Indexes[shard] = index
	observer.HandleBatchEnd(shard)
	return nil
}

func (s *State) applyRecord(shard int, record DecodedRecord, observer Observer) error {
	if shard == SystemShard {
		if err := s.applyRegistryRecord(&record); err != nil {
			return err
		}
		s.Positions.Indexes[shard] = record.index
		observer.HandleRegistryChange(record.registryChange)
		return nil
	}
	hasDelta, err := s.applyTenantRecord(s.Shards[shard], &record)
	if err != nil {
		return err
	}
	s.Positions.Indexes[shard] = record.index
	if hasDelta {
		observer.HandleChange(shard, record.index, &s.delta)
	}
	return nil
}
