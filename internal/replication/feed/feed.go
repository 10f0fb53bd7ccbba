// Package feed distributes the committed changes of every shard to replicas.
//
// A Source keeps the recent changes of each shard, encoded once, and every
// subscriber follows them at its own speed. A Subscriber follows one source at a
// time, resumes from its positions after a switch, and loads a snapshot when no
// source retains them. Changes and snapshots are opaque bytes.
package feed

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/network/wire"
)

// SystemShard is the index of the shard that holds the registry.
const SystemShard = 0

// MaxStaleness is the staleness of a process that has never been in touch with a quorum.
const MaxStaleness = 10 * 365 * 24 * time.Hour

const heartbeatInterval = 50 * time.Millisecond

// Protocol is spoken on every feed address, by subscriptions and member links.
var Protocol = wire.Protocol{Name: "fathom-feed/1", MaxFrameSize: 256 << 20}

// Record is one committed change. Several records can have the same Raft index.
type Record = feedv1.Record

// Positions holds one Raft index per shard. Indexes of different epochs are unrelated.
type Positions struct {
	Epoch   uint64
	Indexes []uint64
}

// Covers reports whether p is at or after other in every shard.
func (p Positions) Covers(other Positions) bool {
	if len(other.Indexes) == 0 {
		return true
	}
	if len(p.Indexes) == 0 || p.Epoch != other.Epoch {
		return len(p.Indexes) > 0 && p.Epoch > other.Epoch
	}
	return slices.EqualFunc(p.Indexes, other.Indexes, func(index, otherIndex uint64) bool { return index >= otherIndex })
}

// Clone returns a copy that shares no memory with p.
func (p Positions) Clone() Positions { return Positions{p.Epoch, slices.Clone(p.Indexes)} }

// Encode returns p as a message that shares its indexes.
func (p Positions) Encode() *feedv1.Positions {
	return &feedv1.Positions{Epoch: p.Epoch, Indexes: p.Indexes}
}

// DecodePositions is the inverse of Encode. A nil message gives empty positions.
func DecodePositions(message *feedv1.Positions) Positions {
	return Positions{message.GetEpoch(), message.GetIndexes()}
}

// Status is the soft state that travels beside the changes. Its fields are immutable.
type Status struct {
	// Stable is what the gateways have acknowledged. It never decreases, and may be
	// ahead of the receiving replica.
	Stable Positions
	// StableLag is the time for which Stable has been behind the source.
	StableLag time.Duration
	// Membership is nil until a controller has reported one. The pointer changes only with the content.
	Membership *feedv1.Membership
}

// Advance returns the later of p and other in every shard, without modifying either.
func (p Positions) Advance(other Positions) Positions {
	if p.Covers(other) {
		return p
	}
	advanced := other.Clone()
	if p.Epoch == other.Epoch && len(p.Indexes) == len(other.Indexes) {
		for shard, index := range p.Indexes {
			advanced.Indexes[shard] = max(advanced.Indexes[shard], index)
		}
	}
	return advanced
}

func computeChecksum(record *Record) uint64 { return xxhash.Sum64(record.Data) }
