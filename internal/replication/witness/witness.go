// Package witness stores, beside a process's credentials, which controllers may vote and how far each shard has committed.
// internal/controller/raftnode/witnesses.go and progress.go explain how that is used.
package witness

import (
	"cmp"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	witnessv1 "fathom.example/fathom/api/fathom/witness/v1"
	"fathom.example/fathom/internal/network/auth"
)

// FileName is the record's file in a credentials directory.
const FileName = "witness.json"

// CompareRecords orders records by epoch, version and index. nil precedes every record.
func CompareRecords(a, b *witnessv1.Record) int {
	return cmp.Or(
		cmp.Compare(a.GetEpoch(), b.GetEpoch()),
		cmp.Compare(a.GetVersion(), b.GetVersion()),
		cmp.Compare(a.GetIndex(), b.GetIndex()),
	)
}

// Witness is a controller's view of a frontend or gateway.
type Witness struct {
	// Name is ROLE/NAME.
	Name, Zone string
	State      *witnessv1.State
	// SendUpdate passes its argument to the process's Store.ApplyUpdate. It does not block, and may be lost.
	SendUpdate func(*witnessv1.State)
	// Progress includes the positions that the process has acknowledged.
	Progress *witnessv1.Progress
	// SendProgress is like SendUpdate, for ProgressStore.AddProgress.
	SendProgress func(*witnessv1.Progress)
}

// Store holds one process's record. It is safe for concurrent use.
type Store struct {
	// state has only a record that is durable. Its target is immutable.
	state atomic.Pointer[witnessv1.State]

	// mutex is held during a write, and guards file.
	mutex sync.Mutex
	file  recordFile
}

// OpenStore loads the record in the directory of credentials. It ignores one that is unreadable or of another cluster.
func OpenStore(credentials *auth.Credentials) *Store {
	s := &Store{file: newRecordFile(credentials, FileName)}
	state := &witnessv1.State{Incarnation: rand.Uint64()}
	if record := new(witnessv1.Record); s.file.readRecord(record) {
		state.Record = record
	}
	s.state.Store(state)
	return s
}

// GetState returns the durable state. The pointer changes only when the content does.
func (s *Store) GetState() *witnessv1.State { return s.state.Load() }

// ApplyUpdate writes the record of update if that names this incarnation and is later than the stored one.
// It returns at once if another call is writing, because controllers repeat an update until GetState shows it.
func (s *Store) ApplyUpdate(update *witnessv1.State) {
	if !s.mutex.TryLock() {
		return
	}
	defer s.mutex.Unlock()
	if current := s.GetState(); update.Incarnation != current.Incarnation ||
		CompareRecords(update.Record, current.Record) <= 0 {
		return
	}
	if s.file.writeRecord(update.Record) {
		s.state.Store(update)
	}
}

// ReadLastEpoch returns the latest epoch that a file in the directory of credentials names, or 0.
func ReadLastEpoch(credentials *auth.Credentials) uint64 {
	return max(OpenStore(credentials).GetState().Record.GetEpoch(), OpenProgressStore(credentials).GetProgress().Epoch)
}
