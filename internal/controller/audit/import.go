package audit

import (
	"encoding/binary"
	"fmt"
	"slices"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
)

// ImportLog appends the records that a snapshot of the first release holds for one tenant.
func (s *Store) ImportLog(log *commandv1.AuditLog) error {
	for data := slices.Concat(log.GetOlder(), log.GetNewer()); len(data) > 0; {
		var values [5]uint64
		for index := range values {
			value, width := binary.Uvarint(data)
			if width <= 0 {
				return fmt.Errorf("the audit log of tenant %d has a truncated record", log.GetTenantId())
			}
			values[index] = value
			data = data[width:]
		}
		s.Append(&commandv1.AuditEntry{
			TenantId:       log.GetTenantId(),
			Version:        values[0],
			UnixMs:         int64(values[1]),
			TokenId:        values[2],
			OperationField: uint32(values[3]),
			OperationCount: uint32(values[4]),
		})
	}
	return nil
}
