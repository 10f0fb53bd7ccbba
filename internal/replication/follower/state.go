// Package follower keeps the full in-memory copy of the cluster's state that a
// frontend or gateway decides on.
package follower

import (
	"fmt"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/replication/feed"
)

// State is the registry and every tenant shard at known positions. It has no lock and does no I/O.
type State struct {
	Registry *model.Registry
	// Shards is indexed by shard; the system shard's element is nil. It is empty before the first snapshot.
	Shards    []*model.Shard
	Positions feed.Positions

	delta model.Delta
}

// Observer is told of each change right after State has applied it. Arguments
// other than feed.Status are valid only during the call.
type Observer interface {
	// HandleSnapshot reports that the whole state was replaced.
	HandleSnapshot()
	// HandleChange reports the change at index of a tenant shard.
	HandleChange(shard int, index uint64, delta *model.Delta)
	HandleRegistryChange(change *statev1.RegistryChange)
	// HandleBatchEnd reports that the position of shard has advanced, with or without changes.
	HandleBatchEnd(shard int)
	HandleStatus(status feed.Status)
}

// NewState returns the state of an empty cluster of shardCount shards, the system shard included.
func NewState(shardCount int, options model.Options) *State {
	state := &State{Registry: model.NewRegistry(), Shards: make([]*model.Shard, shardCount)}
	state.Positions.Indexes = make([]uint64, shardCount)
	for shard := model.SystemShard + 1; shard < shardCount; shard++ {
		state.Shards[shard] = model.NewShard(shard, options)
	}
	return state
}

// GetShard returns the shard that holds the tenant or port with id, or nil.
func (s *State) GetShard(id uint64) *model.Shard {
	if shard := model.ShardOfID(id); shard < len(s.Shards) {
		return s.Shards[shard]
	}
	return nil
}

// GetTenant returns nil if the tenant is deleted or not yet known.
func (s *State) GetTenant(tenantID uint64) *model.Tenant {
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

// ApplyBatch applies records, which advance shard to index, and notifies observer.
func (s *State) ApplyBatch(shard int, index uint64, records []*feed.Record, observer Observer) error {
	for _, record := range records {
		if err := s.applyRecord(shard, record, observer); err != nil {
			return fmt.Errorf("record %d: %w", record.Index, err)
		}
	}
	s.Positions.Indexes[shard] = index
	observer.HandleBatchEnd(shard)
	return nil
}

func (s *State) applyRecord(shard int, record *feed.Record, observer Observer) error {
	if shard == model.SystemShard {
		var change statev1.RegistryChange
		if err := change.UnmarshalVT(record.Data); err != nil {
			return err
		}
		if err := s.Registry.Apply(&change); err != nil {
			return err
		}
		s.Positions.Indexes[shard] = record.Index
		observer.HandleRegistryChange(&change)
		return nil
	}
	var change statev1.Change
	if err := change.UnmarshalVT(record.Data); err != nil {
		return err
	}
	if err := s.Shards[shard].Apply(&change, &s.delta); err != nil {
		return err
	}
	s.Positions.Indexes[shard] = record.Index
	observer.HandleChange(shard, record.Index, &s.delta)
	return nil
}
