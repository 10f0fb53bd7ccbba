package balancer

import (
	"maps"
	"slices"
	"unsafe"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/resource"
	"fathom.example/fathom/internal/model/ruleset"
)

// BackendKind identifies the records of backends, which have the IDs of their ports.
var BackendKind = resource.Register(resource.Kind{ID: 23, Name: "port_backend", FeatureVersion: feature.Version5, NewTable: newBackendTable})

// Backend is a statev1.PortBackend.
type Backend struct{ TagIDs []uint32 }

func decodeBackend(message *statev1.PortBackend) (*Backend, error) {
	return &Backend{message.TagIds}, nil
}

// Encode implements resource.Record.
func (b *Backend) Encode() resource.Body { return &statev1.PortBackend{TagIds: b.TagIDs} }

// EstimateBytes implements resource.Record.
func (b *Backend) EstimateBytes() int { return int(unsafe.Sizeof(*b)) + (4+8)*len(b.TagIDs) }

// AddEffect implements resource.Record. The put of the port, which is in the same change, selects its flows.
func (*Backend) AddEffect(*resource.Effect) {}

type backendTable = resource.IndexedTable[*Backend, backendIndex]

func newBackendTable() resource.Table {
	return &backendTable{Records: resource.NewRecords(decodeBackend), Index: backendIndex{}}
}

// backendIndex has the port IDs of each tag in ascending order. The slices are immutable.
type backendIndex map[ruleset.TagID][]uint64

func (i backendIndex) AddRecord(portID uint64, record *Backend) {
	for _, tag := range record.TagIDs {
		portIDs := i[ruleset.TagID(tag)]
		position, _ := slices.BinarySearch(portIDs, portID)
		i[ruleset.TagID(tag)] = slices.Concat(portIDs[:position], []uint64{portID}, portIDs[position:])
	}
}

func (i backendIndex) RemoveRecord(portID uint64, record *Backend) {
	for _, tag := range record.TagIDs {
		portIDs := i[ruleset.TagID(tag)]
		if position, _ := slices.BinarySearch(portIDs, portID); len(portIDs) > 1 {
			i[ruleset.TagID(tag)] = slices.Concat(portIDs[:position], portIDs[position+1:])
		} else {
			delete(i, ruleset.TagID(tag))
		}
	}
}

func (i backendIndex) Clone() backendIndex { return maps.Clone(i) }

// ListBackendIDs returns the IDs of the ports with the backend tag of a load balancer, in ascending order. The slice is
// immutable, and a change of the set replaces it.
func ListBackendIDs(tables *resource.Tables, tag ruleset.TagID) []uint64 {
	if table := resource.GetTable[*backendTable](tables, BackendKind); table != nil {
		return table.Index[tag]
	}
	return nil
}

// GetBackendTags returns those tags of a port that are a backend tag. The caller must not modify the slice.
func GetBackendTags(tables *resource.Tables, portID uint64) []uint32 {
	if table := resource.GetTable[*backendTable](tables, BackendKind); table != nil {
		if backend, found := table.Get(portID); found {
			return backend.TagIDs
		}
	}
	return nil
}
