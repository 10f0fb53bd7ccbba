// Package feed distributes the committed changes of every shard to frontends and gateways.
//
// A Source keeps the recent changes of the shards that it serves, encoded once, and a Stream selects those
// that one subscriber lacks. A Subscriber takes each shard from one of its upstreams, resumes on another when
// that one falls behind, and loads a snapshot of a shard whose position no upstream retains. Changes and
// snapshots are opaque bytes. Package link carries the messages.
package feed

import (
	"time"

	"github.com/cespare/xxhash/v2"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
)

const (
	// UnknownStaleness is the staleness of a shard that has never been known to be current.
	UnknownStaleness = 10 * 365 * 24 * time.Hour
	// HeartbeatInterval is the longest time between two messages on a link, in either direction.
	HeartbeatInterval = 50 * time.Millisecond
)

// Record is one committed change. Several records can have the same Raft index.
type Record = feedv1.Record

func computeChecksum(record *Record) uint64 { return xxhash.Sum64(record.Data) }

func getOfferStaleness(offer *feedv1.ShardOffer) time.Duration {
	return time.Duration(min(offer.StalenessMs, uint64(UnknownStaleness.Milliseconds()))) * time.Millisecond
}
