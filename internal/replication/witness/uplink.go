package witness

import (
	witnessv1 "fathom.example/fathom/api/fathom/witness/v1"
	"fathom.example/fathom/internal/network/auth"
)

// UplinkFileName is the file of an UplinkStore in a credentials directory.
const UplinkFileName = "uplink.json"

// UplinkStore holds the record of an uplink. It is not safe for concurrent use.
type UplinkStore struct{ file recordFile }

// OpenUplinkStore is like OpenStore. The record is nil if there is none.
func OpenUplinkStore(credentials *auth.Credentials) (*UplinkStore, *witnessv1.UplinkRecord) {
	s := &UplinkStore{newRecordFile(credentials, UplinkFileName)}
	if record := new(witnessv1.UplinkRecord); s.file.readRecord(record) {
		return s, record
	}
	return s, nil
}

// SaveRecord sets the cluster ID of record, and reports whether that is durable.
func (s *UplinkStore) SaveRecord(record *witnessv1.UplinkRecord) bool {
	record.ClusterId = s.file.clusterID
	return s.file.writeRecord(record)
}
