package raftnode

import (
	"encoding/binary"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// entryKind says what the payload of a normal Raft entry is.
type entryKind byte

const (
	// kindEmpty is a new leader's first entry, which has no data.
	kindEmpty entryKind = iota
	// kindCommand holds a command for the state machine.
	kindCommand
	// kindMembership holds a shardv1.Membership.
	kindMembership
	// kindEpoch starts the epoch in the sequence field.
	kindEpoch
	// kindMarker admits the rejoining replica whose ID is in the sequence field.
	kindMarker
)

// The data of an entry, with big-endian integers:
//
//	kind (1) | incarnation (8) | sequence (8) | leader's Unix nanoseconds (8) | payload
//
// Incarnation and sequence identify the proposal on the node that made it.
const (
	incarnationOffset = 1
	sequenceOffset    = 9
	timeOffset        = 17
	entryHeaderSize   = 25
)

// entryData is the data of a normal Raft entry. Only getKind accepts an empty one.
type entryData []byte

func newEntryData(kind entryKind, incarnation, sequence uint64, payload []byte) entryData {
	data := make([]byte, entryHeaderSize, entryHeaderSize+len(payload))
	data[0] = byte(kind)
	binary.BigEndian.PutUint64(data[incarnationOffset:], incarnation)
	binary.BigEndian.PutUint64(data[sequenceOffset:], sequence)
	return append(data, payload...)
}

func (d entryData) getKind() entryKind {
	if len(d) < entryHeaderSize {
		return kindEmpty
	}
	return entryKind(d[0])
}

func (d entryData) getIncarnation() uint64 { return binary.BigEndian.Uint64(d[incarnationOffset:]) }

func (d entryData) getSequence() uint64 { return binary.BigEndian.Uint64(d[sequenceOffset:]) }

func (d entryData) getPayload() []byte { return d[entryHeaderSize:] }

func (d entryData) getTime() time.Time {
	return time.Unix(0, int64(binary.BigEndian.Uint64(d[timeOffset:])))
}

func (d entryData) setTime(now time.Time) {
	binary.BigEndian.PutUint64(d[timeOffset:], uint64(now.UnixNano()))
}

// entryID identifies a log entry, and orders logs by their last entry as Raft's vote does.
type entryID struct {
	term, index uint64
}

func getEntryID(entry *raftpb.Entry) entryID { return entryID{entry.GetTerm(), entry.GetIndex()} }

func (id entryID) isBefore(other entryID) bool {
	return id.term < other.term || id.term == other.term && id.index < other.index
}

func (id entryID) String() string { return fmt.Sprintf("index %d of term %d", id.index, id.term) }

// mustSucceed panics on an error that only a defect in this package can cause,
// such as a committed internal entry that does not decode.
func mustSucceed(err error) {
	if err != nil {
		panic(fmt.Sprintf("raftnode: violated invariant: %v", err))
	}
}

// mustEncode returns the result of a Marshal call.
func mustEncode(encoded []byte, err error) []byte {
	mustSucceed(err)
	return encoded
}
