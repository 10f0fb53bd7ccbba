package audit

// The log that a restore discards can end in entries that no stored data shows to be committed. They are either the
// last writes before a crash, or writes of a deposed leader that were never saved. Their audit entries are stored as
// unconfirmed. Those do not count toward the coverage, and a confirmed entry of the same change always replaces them.

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
)

// NewBuffer returns a store without a disk, which only collects the entries for AddUnconfirmed.
func NewBuffer() *Store {
	return &Store{pending: &pebble.Batch{}, coverage: &commandv1.AuditCoverage{}}
}

// AddUnconfirmed is Sync, and also saves the entries in buffer, which belong to one log of the shard, as unconfirmed.
func (s *Store) AddUnconfirmed(shardIndex int, buffer *Store) error {
	if s == nil {
		return nil
	}
	entries, err := decodeBatch(buffer.pending)
	if err := errors.Join(err, s.Sync()); err != nil || len(entries) == 0 {
		return err
	}
	last := &commandv1.AuditPosition{UnixMs: entries[0].UnixMs}
	for _, entry := range entries {
		entry.IsUnconfirmed = true
		last.Epoch, last.Index, last.UnixMs = entry.Epoch, entry.LogIndex, min(last.UnixMs, entry.UnixMs)
	}
	if err := s.saveUnconfirmed(entries); err != nil {
		return err
	}
	s.mutex.Lock()
	raiseLastUnconfirmed(s.editShard(shardIndex), last)
	s.mutex.Unlock()
	return s.Sync()
}

func decodeBatch(batch *pebble.Batch) (entries []*commandv1.AuditEntry, _ error) {
	for reader := batch.Reader(); ; {
		_, _, value, found, err := reader.Next()
		entry := &commandv1.AuditEntry{}
		if err := errors.Join(err, entry.UnmarshalVT(value)); err != nil || !found {
			return entries, err
		}
		entries = append(entries, entry)
	}
}

func raiseLastUnconfirmed(shard *commandv1.ShardCoverage, position *commandv1.AuditPosition) {
	if comparePositions(position, shard.LastUnconfirmed) > 0 {
		shard.LastUnconfirmed = position
	}
}

// saveUnconfirmed durably writes the entries that would overwrite no other. It holds the commitMutex, so an entry that
// is still pending is written later, and overwrites them.
func (s *Store) saveUnconfirmed(entries []*commandv1.AuditEntry) error {
	if len(entries) == 0 {
		return nil
	}
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	return s.useDatabase(func(database *pebble.DB) error {
		batch := database.NewBatch()
		defer batch.Close()
		for _, entry := range entries {
			isStored, err := hasUniqueKey(database, entry)
			if err != nil {
				return err
			} else if isStored {
				continue
			}
			encoded, err := entry.MarshalVT()
			if err := errors.Join(err, batch.Set(getUniqueKey(entry), encoded, nil)); err != nil {
				return err
			}
		}
		if err := shortenKeys(database, batch); err != nil {
			return err
		}
		return batch.Commit(pebble.Sync)
	})
}

// hasUniqueKey reports whether database has an entry with the getUniqueKey of entry, which may be stored under getKey.
func hasUniqueKey(database *pebble.DB, entry *commandv1.AuditEntry) (bool, error) {
	for _, key := range [][]byte{getKey(entry), getUniqueKey(entry)} {
		value, closer, err := database.Get(key)
		if errors.Is(err, pebble.ErrNotFound) {
			continue
		} else if err != nil {
			return false, err
		}
		stored := &commandv1.AuditEntry{}
		if err := errors.Join(stored.UnmarshalVT(value), closer.Close()); err != nil {
			return false, err
		}
		if bytes.Equal(getUniqueKey(stored), getUniqueKey(entry)) {
			return true, nil
		}
	}
	return false, nil
}

// omitSupersededEntries removes each unconfirmed entry whose version entries also has confirmed. That is either a copy,
// or the write that was saved in its place. The system shard's versions repeat in another epoch.
func omitSupersededEntries(entries []*commandv1.AuditEntry) []*commandv1.AuditEntry {
	if !slices.ContainsFunc(entries, (*commandv1.AuditEntry).GetIsUnconfirmed) {
		return entries
	}
	type change struct{ tenantID, version uint64 }
	confirmedByChange := map[change][]*commandv1.AuditEntry{}
	for _, entry := range entries {
		if key := (change{entry.TenantId, entry.Version}); !entry.IsUnconfirmed {
			confirmedByChange[key] = append(confirmedByChange[key], entry)
		}
	}
	return slices.DeleteFunc(entries, func(entry *commandv1.AuditEntry) bool {
		return entry.IsUnconfirmed &&
			slices.ContainsFunc(confirmedByChange[change{entry.TenantId, entry.Version}], func(confirmed *commandv1.AuditEntry) bool {
				return entry.TenantId != 0 || confirmed.UnixMs == entry.UnixMs || confirmed.LogIndex != 0 && confirmed.Epoch == entry.Epoch
			})
	})
}
