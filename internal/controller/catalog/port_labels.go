package catalog

import (
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/model/resource"
)

// setLabel must be called for each port that the write creates or renames.
func (w *write) setLabel(port *statev1.Port, name string) {
	switch {
	case w.featureVersion < feature.Version5:
	case input.IsDNSLabel(name):
		port.DnsLabel = []byte(name)
	default:
		port.DnsLabel = []byte{}
	}
}

// CaptureReplicaWithLabels is model.Shard.Capture with the ports' DNS labels. The controller's replica has none, because
// the name table has them already.
func (s *Shard) CaptureReplicaWithLabels() *model.Snapshot {
	snapshot, names, isDeleted := s.replica.Capture(), s.names.capture(), s.collectDeletedTenantIDs()
	shardIndex := s.replica.Index()
	snapshot.AddPortLabels(func(yield func(uint64, []byte) bool) {
		var label []byte
		for entry := range names {
			if entry.scope.kind() != resource.Port || !input.IsDNSLabel(entry.name) || isDeleted[entry.scope.getTenantID(shardIndex)] {
				continue
			}
			if label = append(label[:0], entry.name...); !yield(entry.id, label) {
				return
			}
		}
	})
	return snapshot
}
