package witness

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	witnessv1 "fathom.example/fathom/api/fathom/witness/v1"
	"fathom.example/fathom/internal/base/durable"
	"fathom.example/fathom/internal/network/auth"
)

const (
	// AcknowledgedFileName is the file of an AcknowledgedStore in a controller's credentials directory.
	AcknowledgedFileName = "acknowledged"
	// The file has one slot for each shard: epoch (8) | term (8) | index (8) | CRC-32 of the cluster ID and those (8).
	// It is overwritten in place. No slot crosses a sector, so a power loss leaves each either old or new.
	slotSize = 32
)

// AcknowledgedEntry is the last log entry of a shard whose result a controller has returned.
type AcknowledgedEntry struct{ Epoch, Term, Index uint64 }

// NewProgress returns the progress that the entry proves.
func (e AcknowledgedEntry) NewProgress(shardIndex int) *witnessv1.Progress {
	progress := NewProgress(e.Epoch, make([]uint64, shardIndex+1))
	progress.Shards[shardIndex] = &witnessv1.ShardProgress{Term: e.Term, Index: e.Index}
	return progress
}

// AcknowledgedStore saves those entries with a single fsync. OpenProgressStore reads them. It is not safe for concurrent use.
type AcknowledgedStore struct {
	recordFile
	content []byte
}

// OpenAcknowledgedStore returns nil if credentials have no directory.
func OpenAcknowledgedStore(credentials *auth.Credentials, shardCount int) *AcknowledgedStore {
	if credentials.Directory() == "" {
		return nil
	}
	s := &AcknowledgedStore{newRecordFile(credentials, AcknowledgedFileName), make([]byte, shardCount*slotSize)}
	stored, _ := os.ReadFile(s.path) // A missing file has no entries.
	copy(s.content, stored)
	return s
}

// SaveEntries replaces the entries of some shards, by shard index. It logs the first of successive failures.
func (s *AcknowledgedStore) SaveEntries(entries map[int]AcknowledgedEntry) {
	for shardIndex, entry := range entries {
		copy(s.content[shardIndex*slotSize:], entry.encodeSlot(s.clusterID))
	}
	file, err := os.OpenFile(s.path, os.O_WRONLY|unix.O_DSYNC, 0)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		err = durable.WriteFile(s.path, s.content, 0o644)
	} else if err == nil {
		_, err = file.Write(s.content)
		err = errors.Join(err, file.Close())
	}
	s.logFirstFailure(err)
}

func (e AcknowledgedEntry) encodeSlot(clusterID string) (slot []byte) {
	for _, field := range []uint64{e.Epoch, e.Term, e.Index} {
		slot = binary.BigEndian.AppendUint64(slot, field)
	}
	return binary.BigEndian.AppendUint64(slot, uint64(crc32.ChecksumIEEE(append([]byte(clusterID), slot...))))
}

// addAcknowledgedEntries returns progress with the valid slots in the directory of credentials.
func addAcknowledgedEntries(progress *witnessv1.Progress, credentials *auth.Credentials) *witnessv1.Progress {
	file := newRecordFile(credentials, AcknowledgedFileName)
	content, _ := os.ReadFile(file.path) // Only controllers have the file.
	for shardIndex := range len(content) / slotSize {
		slot := content[shardIndex*slotSize:][:slotSize]
		entry := AcknowledgedEntry{binary.BigEndian.Uint64(slot), binary.BigEndian.Uint64(slot[8:]), binary.BigEndian.Uint64(slot[16:])}
		if slices.Equal(slot, entry.encodeSlot(file.clusterID)) {
			progress = MergeProgress(progress, entry.NewProgress(shardIndex))
		}
	}
	return progress
}
