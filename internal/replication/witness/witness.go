// Package witness stores, beside a process's credentials, the latest record of which controllers may vote.
// internal/controller/raftnode/witnesses.go explains how the records are used.
package witness

import (
	"cmp"
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protojson"

	witnessv1 "fathom.example/fathom/api/fathom/witness/v1"
	"fathom.example/fathom/internal/base/durable"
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
}

// Store holds one process's record. It is safe for concurrent use.
type Store struct {
	// path is empty if the credentials have no directory. The store then stays empty.
	path string
	// state has only a record that is durable. Its target is immutable.
	state atomic.Pointer[witnessv1.State]

	// mutex is held during a write, and guards hasWriteFailed.
	mutex          sync.Mutex
	hasWriteFailed bool
}

// OpenStore loads the record in the directory of credentials. It ignores one that is unreadable or of another cluster.
func OpenStore(credentials *auth.Credentials) *Store {
	s := &Store{}
	state := &witnessv1.State{Incarnation: rand.Uint64()}
	s.state.Store(state)
	if credentials.Directory() == "" {
		return s
	}
	s.path = filepath.Join(credentials.Directory(), FileName)
	record := &witnessv1.Record{}
	content, err := os.ReadFile(s.path)
	if err == nil {
		err = protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(content, record)
	}
	if err == nil && record.ClusterId == credentials.Identity().ClusterID {
		state.Record = record
	} else if !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("ignoring the witness record", "path", s.path, "cluster_id", record.ClusterId, "error", err)
	}
	return s
}

// GetState returns the durable state. The pointer changes only when the content does.
func (s *Store) GetState() *witnessv1.State { return s.state.Load() }

// ApplyUpdate writes the record of update if that names this incarnation and is later than the stored one.
// It returns at once if another call is writing, because controllers repeat an update until GetState shows it.
func (s *Store) ApplyUpdate(update *witnessv1.State) {
	if s.path == "" || !s.mutex.TryLock() {
		return
	}
	defer s.mutex.Unlock()
	if current := s.GetState(); update.Incarnation != current.Incarnation ||
		CompareRecords(update.Record, current.Record) <= 0 {
		return
	}
	content, err := protojson.Marshal(update.Record)
	if err == nil {
		err = durable.WriteFile(s.path, append(content, '\n'), 0o644)
	}
	if err == nil {
		s.state.Store(update)
	} else if !s.hasWriteFailed {
		slog.Warn("cannot write the witness record", "path", s.path, "error", err)
	}
	s.hasWriteFailed = err != nil
}
