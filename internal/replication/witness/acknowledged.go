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

// ConvertAcknowledgedEntries returns the progress that entries, which are by shard index, prove in their latest epoch.
func ConvertAcknowledgedEntries(entries map[int]AcknowledgedEntry) *witnessv1.Progress {
	var epoch uint64
	shardCount := 0
	for shardIndex, entry := range entries {
		epoch, shardCount = max(epoch, entry.Epoch), max(shardCount, shardIndex+1)
	}
	progress := NewProgress(epoch, make([]uint64, shardCount))
	for shardIndex, entry := range entries {
		if shard := progress.Shards[shardIndex]; entry.Epoch == epoch {
			shard.Term, shard.Index, shard.MaxIndex = entry.Term, entry.Index, entry.Index
		}
	}
	return progress
}

// AcknowledgedStore saves those entries with a single fsync. OpenProgressStore reads them. It is not safe for concurrent use.
type AcknowledgedStore struct {
	recordFile
	progress *witnessv1.Progress
}

// OpenAcknowledgedStore returns nil if credentials have no directory.
func OpenAcknowledgedStore(credentials *auth.Credentials, shardCount int) *AcknowledgedStore {
	if credentials.Directory() == "" {
		return nil
	}
	stored := addAcknowledgedEntries(NewProgress(0, make([]uint64, shardCount)), credentials)
	return &AcknowledgedStore{newRecordFile(credentials, AcknowledgedFileName), stored}
}

// SaveProgress durably merges progress, which may be nil, into the file. It logs the first of successive failures.
func (s *AcknowledgedStore) SaveProgress(progress *witnessv1.Progress) error {
	s.progress = MergeProgress(s.progress, progress)
	content := make([]byte, 0, len(s.progress.Shards)*slotSize)
	clusterChecksum := crc32.ChecksumIEEE([]byte(s.clusterID))
	for _, shard := range s.progress.Shards {
		content = AcknowledgedEntry{s.progress.Epoch, shard.Term, shard.Index}.appendSlot(content, clusterChecksum)
	}
	file, err := os.OpenFile(s.path, os.O_WRONLY|unix.O_DSYNC, 0)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		err = durable.WriteFile(s.path, content, 0o644)
	} else if err == nil {
		_, err = file.Write(content)
		err = errors.Join(err, file.Close())
	}
	s.logFirstFailure(err)
	return err
}

// appendSlot takes the CRC-32 of the cluster ID.
func (e AcknowledgedEntry) appendSlot(content []byte, clusterChecksum uint32) []byte {
	start := len(content)
	for _, field := range []uint64{e.Epoch, e.Term, e.Index} {
		content = binary.BigEndian.AppendUint64(content, field)
	}
	return binary.BigEndian.AppendUint64(content, uint64(crc32.Update(clusterChecksum, crc32.IEEETable, content[start:])))
}

// addAcknowledgedEntries returns progress with the valid slots in the directory of credentials.
func addAcknowledgedEntries(progress *witnessv1.Progress, credentials *auth.Credentials) *witnessv1.Progress {
	file := newRecordFile(credentials, AcknowledgedFileName)
	content, _ := os.ReadFile(file.path) // Only controllers have the file.
	for shardIndex := range len(content) / slotSize {
		slot := content[shardIndex*slotSize:][:slotSize]
		entry := AcknowledgedEntry{binary.BigEndian.Uint64(slot), binary.BigEndian.Uint64(slot[8:]), binary.BigEndian.Uint64(slot[16:])}
		if slices.Equal(slot, entry.appendSlot(nil, crc32.ChecksumIEEE([]byte(file.clusterID)))) {
			progress = MergeProgress(progress, entry.NewProgress(shardIndex))
		}
	}
	return progress
}
