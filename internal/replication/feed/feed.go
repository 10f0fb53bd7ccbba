// Package feed distributes the committed changes of every shard to replicas.
//
// A Source keeps the recent changes of each shard, encoded once, and every
// subscriber follows them at its own speed. A Subscriber follows one source at a
// time, resumes from its positions after a switch, and loads a snapshot when no
// source retains them. Changes and snapshots are opaque bytes.
package feed

import (
	"time"

	"github.com/cespare/xxhash/v2"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/network/wire"
)

// MaxStaleness is the staleness of a process that has never been in touch with a quorum.
const MaxStaleness = 10 * 365 * 24 * time.Hour

const heartbeatInterval = 50 * time.Millisecond

// Protocol is spoken on every feed address, by subscriptions and member links.
var Protocol = wire.Protocol{Name: "fathom-feed/1", MaxFrameSize: 256 << 20}

// Record is one committed change. Several records can have the same Raft index.
type Record = feedv1.Record

func computeChecksum(record *Record) uint64 { return xxhash.Sum64(record.Data) }
