package conntrack

// An extension is a second Record with the fields of an entry for which its first, the base, has no room. To release 5 it is
// a connection that has expired long ago, so that release skips it in a handoff and deletes it from its storage.
// All numbers are big-endian:
//
//	 0  format version (2)      1  one bit for each of listSavedFlags    2  sequences.synLength (2)
//	 4  digest of the base's connection (8)                             12  age of the opening in milliseconds (4)
//	16  listSavedNumbers (4 each)    40  pendingQueryCount                  48  extensionIdleTime (4)
//
// The other bytes are zero, and a reader ignores them. An entry without an extension only knows less.

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// EntryLength is the length of an entry in a handoff: its base, and then its extension.
	EntryLength = 2 * RecordLength
	// extensionIdleTime is 49 days in milliseconds, which exceeds every timeout.
	extensionIdleTime = math.MaxUint32
)

func (record *Record) isExtension() bool {
	return record[0] == recordVersion2 && binary.BigEndian.Uint32(record[48:]) == extensionIdleTime
}

// getDigest returns a number that a base shares with its extension.
func (record *Record) getDigest() uint64 {
	if record.isExtension() {
		return binary.BigEndian.Uint64(record[4:])
	}
	return xxhash.Sum64(record[3:40])
}

// computeDigest returns a hash of k that is the same on every host.
func (k key) computeDigest() uint64 {
	record := encodeRecord(0, k, new(entry))
	return record.getDigest()
}

// needsSavedExtension reports whether the extension is worth a second slot in the storage.
func (e *entry) needsSavedExtension(connection key) bool {
	if e.mayBeRevoked {
		return true
	}
	if connection.isTCP() {
		return e.isEstablished()
	}
	return e.isWithOutside() && !connection.isEcho() && e.haveBothEnds(endSent)
}

func (e *entry) listSavedFlags() [7]*bool {
	s := &e.sequences
	return [...]*bool{
		&s.hasNext[sideLocal], &s.hasNext[sidePeer], &s.hasAcknowledged[sideLocal], &s.hasAcknowledged[sidePeer], &s.hasFIN, &s.mayLackSegments,
		&e.mayBeRevoked,
	}
}

func (s *sequences) listSavedNumbers() [6]*uint32 {
	return [...]*uint32{&s.next[sideLocal], &s.next[sidePeer], &s.acknowledged[sideLocal], &s.acknowledged[sidePeer], &s.afterFIN, &s.afterSYN}
}

func makeEmptyExtension(digest uint64) (record Record) {
	record[0] = recordVersion2
	binary.BigEndian.PutUint64(record[4:], digest)
	binary.BigEndian.PutUint32(record[48:], extensionIdleTime)
	return record
}

func encodeExtension(now time.Duration, base *Record, tracked *entry) Record {
	record := makeEmptyExtension(base.getDigest())
	binary.BigEndian.PutUint32(record[12:], uint32(min(max((now-tracked.openedAt).Milliseconds(), 0), math.MaxUint32)))
	binary.BigEndian.PutUint16(record[2:], tracked.sequences.synLength)
	for index, isSet := range tracked.listSavedFlags() {
		if *isSet {
			record[1] |= 1 << index
		}
	}
	for index, number := range tracked.sequences.listSavedNumbers() {
		binary.BigEndian.PutUint32(record[16+4*index:], *number)
	}
	record[40] = tracked.pendingQueryCount
	return record
}

// applyExtension completes the entry of a base with an extension that was encoded at encodedAt.
func (e *entry) applyExtension(encodedAt time.Duration, record *Record) {
	e.openedAt = encodedAt - time.Duration(binary.BigEndian.Uint32(record[12:]))*time.Millisecond
	e.pendingQueryCount = record[40]
	s := &e.sequences
	s.synLength, s.isStale = binary.BigEndian.Uint16(record[2:]), true
	for index, isSet := range e.listSavedFlags() {
		*isSet = record[1]&(1<<index) != 0
	}
	for index, number := range s.listSavedNumbers() {
		*number = binary.BigEndian.Uint32(record[16+4*index:])
	}
	s.markSaved()
}
