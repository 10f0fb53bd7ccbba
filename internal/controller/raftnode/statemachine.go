package raftnode

import (
	"io"
	"time"
)

// Position identifies an entry in one shard's log.
type Position struct {
	// Epoch is 0 in a new cluster. Restore and Recover start a higher one.
	Epoch uint64
	// Index is the Raft index. Index 0 is the empty state.
	Index uint64
}

// Entry is one committed log entry.
type Entry struct {
	Index uint64
	// Term is that of the leader that appended the entry.
	Term uint64
	// Time is the leader's wall clock when it appended the entry. It is equal
	// on all replicas, but can decrease when the leader changes. It is zero if
	// Command is nil.
	Time time.Time
	// Command is nil for an entry that is internal to this package. The state
	// machine may retain it and must not modify it.
	Command []byte
	// IsLocal reports whether this node proposed the command. Result is
	// ignored unless it is set.
	IsLocal bool
	// Result is set by Apply and returned to the proposer.
	Result any
}

// StateMachine is the in-memory state of one shard. It must be empty when it
// is passed to New. Its methods are called from one goroutine at a time, and
// different shards run concurrently. They must not wait for a Propose or
// ReadBarrier call.
type StateMachine interface {
	// Apply applies committed entries deterministically. Their indexes are
	// consecutive and follow the last applied or restored index. The slice is
	// valid only during the call.
	Apply(entries []Entry)

	// StartEpoch applies the entry at position.Index, which begins
	// position.Epoch. It is called instead of Apply for that index.
	StartEpoch(position Position)

	// Snapshot captures the state at the last applied index. It delays Apply,
	// so it should leave encoding to the returned function, which is called at
	// most once, concurrently with the other methods.
	Snapshot() SnapshotFunc

	// Restore replaces the state with the output of a SnapshotFunc that was
	// captured at position. The position is lower than the current one only
	// when the node discards its log for a new epoch. After an error the node
	// calls Restore again before any other method.
	Restore(position Position, snapshot io.Reader) error
}

// SnapshotFunc encodes a captured state. The writer is buffered and
// checksummed.
type SnapshotFunc func(output io.Writer) error

// EpochPayloadApplier is required of shard 0's state machine if an EpochPayloadFunc returns a payload.
type EpochPayloadApplier interface {
	// ApplyEpochPayload directly precedes StartEpoch. A later epoch may repeat a payload.
	ApplyEpochPayload(payload []byte)
}
