package witness

import (
	witnessv1 "fathom.example/fathom/api/fathom/witness/v1"
	"fathom.example/fathom/internal/network/auth"
)

// RemovalFileName is the file of a RemovalStore in a credentials directory.
const RemovalFileName = "removal.json"

// RemovalStore holds the latest removal from the server list that a frontend or gateway has applied. Package listing
// explains its use. It is not safe for concurrent use.
type RemovalStore struct{ file recordFile }

// OpenRemovalStore is like OpenStore. The record is nil if there is none.
func OpenRemovalStore(credentials *auth.Credentials) (*RemovalStore, *witnessv1.Removal) {
	s := &RemovalStore{newRecordFile(credentials, RemovalFileName)}
	if record := new(witnessv1.Removal); s.file.readRecord(record) {
		return s, record
	}
	return s, nil
}

// SaveRemoval reports whether no later process can read an earlier removal. That holds without a write if the credentials
// have no directory.
func (s *RemovalStore) SaveRemoval(epoch, index uint64) bool {
	return s.file.path == "" || s.file.writeRecord(&witnessv1.Removal{ClusterId: s.file.clusterID, Epoch: epoch, Index: index})
}
