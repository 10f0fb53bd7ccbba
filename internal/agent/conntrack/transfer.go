package conntrack

import (
	"encoding/binary"
	"fmt"
	"time"
)

// RecordLength is the length of one exported connection. All numbers are big-endian:
//
//	 0  format version (1)      1  flags               2  protocol (2 bytes)
//	 4  local address (16)     20  remote address (16)
//	36  local port (2)         38  remote port (2)
//	40  peer port ID (8)       48  remaining lifetime in milliseconds (4)
const RecordLength = 52

const recordFormatVersion = 1

// AppendRecords appends one record for each live connection, for a port's new host or for a graceful restart.
func (t *Table) AppendRecords(buffer []byte, now time.Duration) []byte {
	for _, connection := range t.entries.Entries() {
		if connection.Value.expiresAt <= now {
			continue
		}
		buffer = append(buffer, recordFormatVersion, byte(connection.Value.flags))
		buffer = binary.BigEndian.AppendUint16(buffer, connection.Key.protocol)
		buffer = append(buffer, connection.Key.localAddress[:]...)
		buffer = append(buffer, connection.Key.remoteAddress[:]...)
		buffer = binary.BigEndian.AppendUint16(buffer, connection.Key.localPort)
		buffer = binary.BigEndian.AppendUint16(buffer, connection.Key.remotePort)
		buffer = binary.BigEndian.AppendUint64(buffer, connection.Value.peerPortID)
		buffer = binary.BigEndian.AppendUint32(buffer, uint32((connection.Value.expiresAt - now).Milliseconds()))
	}
	return buffer
}

// ImportRecords adds the connections that AppendRecords exported. It changes nothing if it returns an error.
//
// A record replaces a live entry only if both name the same peer port. The entry was then picked up mid-stream while
// the record was in transit, and the record knows which side opened the connection.
func (t *Table) ImportRecords(now time.Duration, records []byte) error {
	if len(records)%RecordLength != 0 {
		return fmt.Errorf("connection records have %d bytes: expected a multiple of %d", len(records), RecordLength)
	}
	for offset := 0; offset < len(records); offset += RecordLength {
		if records[offset] != recordFormatVersion {
			return fmt.Errorf("connection record has format version %d: expected %d", records[offset], recordFormatVersion)
		}
	}
	for ; len(records) > 0; records = records[RecordLength:] {
		connection := key{
			protocol:      binary.BigEndian.Uint16(records[2:]),
			localAddress:  [16]byte(records[4:]),
			remoteAddress: [16]byte(records[20:]),
			localPort:     binary.BigEndian.Uint16(records[36:]),
			remotePort:    binary.BigEndian.Uint16(records[38:]),
		}
		imported := entry{
			flags:      entryFlags(records[1]),
			peerPortID: binary.BigEndian.Uint64(records[40:]),
			expiresAt:  now + time.Duration(binary.BigEndian.Uint32(records[48:]))*time.Millisecond,
		}
		if existing := t.entries.Find(connection); existing == nil || existing.expiresAt <= now || existing.peerPortID == imported.peerPortID {
			t.insert(now, connection, imported)
		}
	}
	return nil
}
