package conntrack

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"
)

// RecordLength is the length of a Record.
const RecordLength = 52

// Record is one connection as it is saved and as it is handed to a port's new host. All numbers are big-endian:
//
//	 0  format version (2)      1  entry flags         2  end flags: the peer's, then the local ones
//	 3  protocol                4  local address (16) 20  remote address (16)
//	36  local port (2)         38  remote port (2)    40  peer port ID (8)
//	48  idle time in milliseconds (4)
//
// An entry with a NAT port has format version 3, and that port in the first two bytes of its IPv4-mapped local address.
// A backend's half-open TCP connection has format version 4, and the high 15 bits of its sequence number above the idle time.
// The high half of byte 0 is the PortAlias, which only a backend has.
// A record may have an extension; see extension.go.
// Format version 1 has other flags in byte 1, zero in byte 2, and the remaining lifetime instead of the idle time.
type Record [RecordLength]byte

const (
	recordVersion1 = 1
	recordVersion2 = 2
	recordVersion3 = 3
	recordVersion4 = 4
	// version4IdleMask exceeds transientTCPTimeout, and is below maxSequenceDistance.
	version4IdleMask = 1<<17 - 1

	// rewrittenBit is Translation.IsRewritten, beside the entry flags. Release 5 ignores it.
	rewrittenBit = 1 << 7

	version1Replied = 1 << 1
	version1Closing = 1 << 2
)

func encodeRecord(now time.Duration, connection key, tracked *entry) (record Record) {
	record[0] = recordVersion2
	record[1] = byte(tracked.flags)
	if tracked.isYieldPending {
		record[1] &^= byte(flagPeerOpened | flagYielded)
	}
	record[2] = byte(tracked.ends[sidePeer]<<4 | tracked.ends[sideLocal])
	record[3] = byte(connection.protocol)
	copy(record[4:], connection.localAddress[:])
	copy(record[20:], connection.remoteAddress[:])
	binary.BigEndian.PutUint16(record[36:], connection.localPort)
	binary.BigEndian.PutUint16(record[38:], connection.remotePort)
	binary.BigEndian.PutUint64(record[40:], tracked.peerPortID)
	idleField := uint32((now - tracked.activeAt).Milliseconds())
	if tracked.isBalanced && connection.isTCP() && tracked.ends[sidePeer]&endAcknowledged == 0 && tracked.natPort == 0 {
		record[0] = recordVersion4
		idleField = min(idleField, version4IdleMask) | tracked.sequences.next[sideLocal]&^version4IdleMask
	}
	binary.BigEndian.PutUint32(record[48:], idleField)
	if tracked.natPort != 0 {
		record[0] = recordVersion3
		binary.BigEndian.PutUint16(record[4:], tracked.natPort)
	}
	record[0] |= byte(tracked.translation.Alias) << 4
	if tracked.translation.IsRewritten {
		record[1] |= rewrittenBit
	}
	return record
}

func (record *Record) getVersion() byte { return record[0] & 0x0f }

// decode returns the connection of a record that was encoded at encodedAt.
func (record *Record) decode(encodedAt time.Duration) (connection key, decoded entry) {
	connection = key{
		protocol:      uint16(record[3]),
		localAddress:  [16]byte(record[4:]),
		remoteAddress: [16]byte(record[20:]),
		localPort:     binary.BigEndian.Uint16(record[36:]),
		remotePort:    binary.BigEndian.Uint16(record[38:]),
	}
	decoded.peerPortID = binary.BigEndian.Uint64(record[40:])
	decoded.activeAt, decoded.mayHaveEnded = encodedAt, true
	decoded.translation.Alias = PortAlias(record[0] >> 4)
	if record.getVersion() == recordVersion3 {
		decoded.natPort = binary.BigEndian.Uint16(record[4:])
		clear(connection.localAddress[:2])
	}
	if record.getVersion() == recordVersion1 {
		convertVersion1Flags(record[1], &connection, &decoded)
	} else {
		decoded.flags, decoded.translation.IsRewritten = entryFlags(record[1]&^rewrittenBit), record[1]&rewrittenBit != 0
		decoded.ends[sideLocal] = endFlags(record[2] & 0x0f)
		decoded.ends[sidePeer] = endFlags(record[2] >> 4)
		idleField := binary.BigEndian.Uint32(record[48:])
		if record.getVersion() == recordVersion4 {
			decoded.isBalanced, decoded.sequences.next[sideLocal] = true, idleField&^version4IdleMask
			idleField &= version4IdleMask
		}
		decoded.activeAt -= time.Duration(idleField) * time.Millisecond
	}
	decoded.openedAt = decoded.activeAt
	decoded.localSentAt = decoded.activeAt
	decoded.peerSentAt = decoded.activeAt
	return connection, decoded
}

// convertVersion1Flags takes a closing connection for a half-closed one, because that format does not distinguish them.
func convertVersion1Flags(flags byte, connection *key, decoded *entry) {
	decoded.flags = entryFlags(flags) & flagPeerOpened
	opener := decoded.getOpener()
	end := endSent
	if connection.isTCP() {
		end |= endAcknowledged
	}
	decoded.ends[opener] = end
	if flags&version1Replied != 0 {
		decoded.ends[opener.getOpposite()] = end
	}
	if flags&version1Closing != 0 {
		decoded.ends[opener] |= endFinished
	}
	if connection.isEcho() {
		connection.localPort = uint16(opener)
	}
}

// AppendRecords appends the base and the extension of at most count entries, from the one at firstIndex. Indexes are below Len, and
// stay valid until an entry is added or removed.
func (t *Table) AppendRecords(buffer []byte, now time.Duration, firstIndex, count int) []byte {
	entries := t.entries.Entries()
	for index := firstIndex; index < min(firstIndex+count, len(entries)); index++ {
		record := encodeRecord(now, entries[index].Key, &entries[index].Value)
		extension := encodeExtension(now, &record, &entries[index].Value)
		buffer = append(append(buffer, record[:]...), extension[:]...)
	}
	return buffer
}

// ImportRecords adds the connections that AppendRecords exported. It changes nothing if it returns an error.
func (t *Table) ImportRecords(now time.Duration, records []byte) error {
	if len(records)%RecordLength != 0 {
		return fmt.Errorf("connection records have %d bytes: expected a multiple of %d", len(records), RecordLength)
	}
	for record := range slices.Chunk(records, RecordLength) {
		if version := (*Record)(record).getVersion(); version < recordVersion1 || version > recordVersion4 {
			return fmt.Errorf("connection record has format version %d: expected at most %d", version, recordVersion4)
		}
	}
	t.hasImported = true
	for ; len(records) > 0; records = records[RecordLength:] {
		base := (*Record)(records)
		if base.isExtension() {
			continue
		}
		connection, imported := base.decode(now)
		if rest := records[RecordLength:]; len(rest) > 0 && (*Record)(rest).isExtension() {
			imported.applyExtension(now, (*Record)(rest))
		}
		// A former host has made the entry, however long its record was in transit.
		imported.openedAt = min(imported.openedAt, t.ObservedSince-1)
		t.importEntry(now, connection, imported)
	}
	return nil
}

func (t *Table) importEntry(now time.Duration, connection key, imported entry) {
	var merged entry
	existing := t.findLive(now, connection)
	switch {
	case !imported.hasExpired(now, connection):
		imported.discardUnconfirmedPin(connection)
		merged = t.mergeEntry(now, connection, imported)
		if merged.natPort != 0 && t.isHandoffLate(now) {
			merged.natPort = t.selectLateNATPort(now, connection, merged.natPort, imported.activeAt)
		}
	case existing != nil && !imported.hasExpired(existing.openedAt, connection):
		merged = *existing // The connection has continued on this host, so only its opener is news.
	default:
		return
	}
	if existing != nil {
		merged.adoptFirstOpener(connection, existing, &imported)
	}
	merged.slots, merged.savedAt, merged.mayHaveEnded = entrySlots{}, 0, true
	t.commitChange(now, connection, t.insert(now, connection, merged), merged.state)
}

// mergeEntry returns the entry that results from imported and the one that the table has.
func (t *Table) mergeEntry(now time.Duration, connection key, imported entry) entry {
	if imported.ends[sidePeer]&endSynchronizing != 0 {
		// The local port may have accepted the SYN on this host already, and a SYN-ACK need not make an entry.
		imported.ends[sideLocal] |= endAcknowledged
	}
	existing := t.findLive(now, connection)
	// An old host of an earlier release may have taken its own pause for the silence of a port that is sending here.
	isYieldRefuted := existing != nil && imported.flags&flagYielded != 0 && existing.flags&flagPeerReplies != 0 &&
		now-existing.localSentAt < openerSilence
	if existing != nil {
		imported.sequences = selectSequences(existing, &imported)
	}
	if existing == nil || existing.activeAt < imported.activeAt && !isYieldRefuted {
		return imported
	}
	// The table made its entry while the record was in transit, so each has seen some of the connection's packets.
	merged := *existing
	hasSamePeer := existing.peerPortID == 0 || existing.peerPortID == imported.peerPortID
	if hasSamePeer && isOpenerAssumed(now, connection, existing, &imported) {
		merged = imported
		merged.activeAt = existing.activeAt
	}
	if connection.isTCP() && (hasSamePeer || imported.peerPortID == 0) && !existing.hasSeenSYN && !imported.isClosed() {
		const progressFlags = endSent | endAcknowledged | endFinished
		for index := range merged.ends {
			merged.ends[index] |= (existing.ends[index] | imported.ends[index]) & progressFlags
		}
		merged.flags |= existing.flags & (flagReset | flagValidReset)
		if existing.ends[sidePeer]&endAcknowledged != 0 { // The SYN has had its answer.
			merged.ends[sideLocal] &^= endSynchronizing
		}
		if merged.peerPortID == 0 && imported.flags&flagPeerForwards != 0 {
			merged.peerPortID, merged.flags = imported.peerPortID, merged.flags|flagPeerForwards
		}
	}
	merged.sequences = imported.sequences
	// The peer knows the connection by its earlier NAT port.
	merged.natPort = cmp.Or(imported.natPort, existing.natPort)
	// The guest knows it by its earlier alias.
	merged.translation = Translation{existing.translation.IsRewritten || imported.translation.IsRewritten, imported.translation.Alias}
	if existing.hasSeenSYN {
		merged.natPort, merged.translation = existing.natPort, existing.translation
	}
	return merged
}

// selectSequences prefers the numbers that this host has had from the guest, which are current.
func selectSequences(existing, imported *entry) sequences {
	own, other := &existing.sequences, &imported.sequences
	// With two handoffs, both sets of numbers are from former hosts.
	isSuperseded := own.isStale && other.hasAcknowledged[sideLocal] && isAfter(other.getSum(), own.getSum())
	if own.hasNext[sideLocal] && !isSuperseded {
		return *own
	}
	selected := *other
	if !other.hasNext[sideLocal] { // A half-open connection keeps that number through a duplicate SYN and a restart.
		selected.next[sideLocal] = cmp.Or(own.next[sideLocal], other.next[sideLocal])
	}
	return selected
}

// isOpenerAssumed reports whether imported knows more about the opener than the later entry existing.
func isOpenerAssumed(now time.Duration, connection key, existing, imported *entry) bool {
	hasYieldedEarly := existing.flags&flagYielded != 0 && now-imported.localSentAt < openerSilence
	return hasYieldedEarly || existing.flags&flagGuess != 0 || !connection.isTCP() && existing.isUnanswered()
}
