package audit

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
)

const (
	hourSize      = 4
	versionOffset = hourSize + 8
	keySize       = versionOffset + 8
	maxKeySize    = keySize + 8
)

// encodeKey orders entries by hour, tenant and version. The hour comes first
// so that compactions leave old entries alone, and one range deletion expires them.
func encodeKey(hour uint32, tenantID, version uint64) []byte {
	return appendKey(make([]byte, 0, keySize), hour, tenantID, version)
}

func appendKey(buffer []byte, hour uint32, tenantID, version uint64) []byte {
	key := binary.BigEndian.AppendUint32(buffer, hour)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, tenantID), version)
}

func decodeKey(key []byte) (hour uint32, tenantID uint64) {
	return binary.BigEndian.Uint32(key), binary.BigEndian.Uint64(key[hourSize:])
}

// decodeVersion returns the highest version for an empty cursor.
func decodeVersion(key []byte) uint64 {
	if len(key) < keySize {
		return math.MaxUint64
	}
	return binary.BigEndian.Uint64(key[versionOffset:])
}

func getHour(unixMs int64) uint32 { return uint32(max(0, unixMs) / time.Hour.Milliseconds()) }

// getKey is not unique for the system shard, whose log indexes repeat after a restore or recovery.
func getKey(entry *commandv1.AuditEntry) []byte {
	return encodeKey(getHour(entry.GetUnixMs()), entry.GetTenantId(), entry.GetVersion())
}

// getUniqueKey appends the time to the key of an entry of the system shard.
func getUniqueKey(entry *commandv1.AuditEntry) []byte { return appendUniqueKey(nil, entry) }

func appendUniqueKey(buffer []byte, entry *commandv1.AuditEntry) []byte {
	key := appendKey(buffer, getHour(entry.GetUnixMs()), entry.GetTenantId(), entry.GetVersion())
	if entry.GetTenantId() != 0 {
		return key
	}
	return binary.BigEndian.AppendUint64(key, uint64(entry.GetUnixMs()))
}

// shortenKeys completes batch so that the newest entry with each getKey is stored under that, and the others under
// their unique keys. An earlier release writes it there when it replays the log, and accepts no longer page token.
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
		if err := shortenKey(moves, key, value); err != nil {
			return err
		}
	}
}

func shortenKey(moves *pebble.Batch, uniqueKey, value []byte) error {
	stored, closer, err := moves.Get(uniqueKey[:keySize])
	if err == nil {
		defer closer.Close()
		occupant := &commandv1.AuditEntry{}
		if err := occupant.UnmarshalVT(stored); err != nil || bytes.Compare(getUniqueKey(occupant), uniqueKey) > 0 {
			return err
		}
		err = moves.Set(getUniqueKey(occupant), stored, nil)
	}
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return err
	}
	return errors.Join(moves.Delete(uniqueKey, nil), moves.Set(uniqueKey[:keySize], value, nil))
}
