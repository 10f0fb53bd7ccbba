package model

import (
	"slices"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
)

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

// FeedStatus is the soft state that travels beside the changes. Its fields are immutable.
type FeedStatus struct {
	// Stable is what the gateways have acknowledged. It never decreases, and may be
	// ahead of the receiving replica.
	Stable Positions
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
