package audit

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
)

const (
	hourSize = 4
	keySize  = hourSize + 16
)

// encodeKey orders entries by hour, tenant and version. The hour comes first
// so that compactions leave old entries alone, and one range deletion expires them.
func encodeKey(hour uint32, tenantID, version uint64) []byte {
	key := binary.BigEndian.AppendUint32(make([]byte, 0, keySize), hour)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, tenantID), version)
}

func decodeKey(key []byte) (hour uint32, tenantID uint64) {
	return binary.BigEndian.Uint32(key), binary.BigEndian.Uint64(key[hourSize:])
}

func getHour(unixMs int64) uint32 { return uint32(max(0, unixMs) / time.Hour.Milliseconds()) }

// getKey is not unique for the system shard, whose log indexes repeat after a restore or recovery.
func getKey(entry *commandv1.AuditEntry) []byte {
	return encodeKey(getHour(entry.GetUnixMs()), entry.GetTenantId(), entry.GetVersion())
}

// getUniqueKey appends the time to the key of an entry of the system shard.
func getUniqueKey(entry *commandv1.AuditEntry) []byte {
	if entry.GetTenantId() != 0 {
		return getKey(entry)
	}
	return binary.BigEndian.AppendUint64(getKey(entry), uint64(entry.GetUnixMs()))
}

// shortenKeys moves each entry of batch from its unique key to that of getKey, unless another entry is there.
// Earlier releases store it there, and accept no longer key as a page token.
func shortenKeys(database *pebble.DB, batch *pebble.Batch) error {
	moves := database.NewIndexedBatch()
	defer moves.Close()
	for reader := batch.Reader(); ; {
		_, key, value, found, err := reader.Next()
		if err != nil || !found {
			return errors.Join(err, batch.Apply(moves, nil))
		}
		if len(key) == keySize {
			continue
		}
		occupant, err := readEntry(moves, key[:keySize])
		if err == nil && (occupant == nil || string(getUniqueKey(occupant)) == string(key)) {
			err = errors.Join(moves.Delete(key, nil), moves.Set(key[:keySize], value, nil))
		}
		if err != nil {
			return err
		}
	}
}

// readEntry returns nil if key is absent.
func readEntry(reader pebble.Reader, key []byte) (*commandv1.AuditEntry, error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	entry := &commandv1.AuditEntry{}
	return entry, errors.Join(entry.UnmarshalVT(value), closer.Close())
}
