package audit

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
)

// ListDeletedHosts returns the hosts whose deletion has an entry in the store of a stopped controller, if directory
// has one. After an error it returns those that it has found.
func ListDeletedHosts(directory string) (hostIDs []uint64, err error) {
	if exists, err := checkFormat(vfs.Default, directory); err != nil || !exists {
		return nil, err
	}
	database, err := openReadOnly(vfs.Default, directory)
	if err != nil {
		return nil, err
	}
	defer database.Close()
	iterator, err := database.NewIter(nil)
	if err != nil {
		return nil, err
	}
	for iterator.SeekGE(firstEntryKey); iterator.Valid() && err == nil; {
		if hour, tenantID := decodeKey(iterator.Key()); tenantID != 0 {
			iterator.SeekGE(encodeKey(hour+1, 0, 0))
			continue
		}
		entry, command := &commandv1.AuditEntry{}, &commandv1.SystemCommand{}
		err = errors.Join(entry.UnmarshalVT(iterator.Value()), command.UnmarshalVT(entry.GetContent()))
		if deletion := command.GetDeleteHost(); deletion != nil {
			hostIDs = append(hostIDs, deletion.GetHostId())
		}
		iterator.Next()
	}
	return hostIDs, errors.Join(err, iterator.Close())
}
