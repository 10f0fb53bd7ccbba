package resource

import (
	"cmp"
	"fmt"
	"iter"
	"net/netip"
	"slices"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
)

// Effect describes the flows whose verdict or destination a change may alter. A frontend resolves their direct rules
// again, and a direct rule that Effect omits would outlive a revocation.
type Effect struct {
	// Prefixes selects the flows that have an address in one of them, at either end.
	Prefixes []netip.Prefix
	// AffectsAllFlows selects every flow of the tenant.
	AffectsAllFlows bool
	// SubnetsChanged means that the configuration of guests may have changed.
	SubnetsChanged bool
}

// Table holds the resources of one kind that belong to one tenant, or to the system shard. Records implements it. A kind
// that needs another index than by ID wraps that type.
type Table interface {
	// Put creates or replaces a resource, and does not retain body. It adds to effect, unless that is nil. It returns
	// either a function that reverts the change, or an error without having changed anything.
	Put(id uint64, body []byte, effect *Effect) (undo func(), err error)
	// Delete deletes an existing resource. It is otherwise like Put.
	Delete(id uint64, effect *Effect) (undo func(), err error)
	// Len returns the number of resources.
	Len() int
	// Encode iterates over the ID and body of each resource, in order of ID.
	Encode() iter.Seq2[uint64, []byte]
	// Clone returns a copy whose changes do not affect this table.
	Clone() Table
	// EstimateBytes returns about the memory of the resources, in constant time.
	EstimateBytes() int
}

// Tables holds a Table for each generic kind that is in use. A nil pointer is empty, and supports all methods but Apply.
type Tables struct {
	// entries is ordered by kind, so that equal states have equal snapshots.
	entries []tableEntry
}

type tableEntry struct {
	kind  KindID
	table Table
}

func (t *Tables) getEntries() []tableEntry {
	if t == nil {
		return nil
	}
	return t.entries
}

// GetTable returns the table of kind, for reading only. It returns the zero value if no such resource has been put.
func GetTable[T Table](tables *Tables, kind KindID) (table T) {
	for _, entry := range tables.getEntries() {
		if entry.kind == kind {
			return entry.table.(T)
		}
	}
	return table
}

func (t *Tables) getOrCreateTable(storedKindID uint32) (Table, error) {
	kind, err := FindKind(storedKindID)
	if err != nil {
		return nil, err
	}
	if kind.NewTable == nil {
		return nil, fmt.Errorf("kind %s has no generic encoding: %w", kind.Name, ErrUnknownContent)
	}
	index, found := slices.BinarySearchFunc(t.entries, kind.ID, func(entry tableEntry, id KindID) int {
		return cmp.Compare(entry.kind, id)
	})
	if !found {
		t.entries = slices.Insert(t.entries, index, tableEntry{kind.ID, kind.NewTable()})
	}
	return t.entries[index].table, nil
}

// Apply passes a mutation to Table.Put or Table.Delete.
func (t *Tables) Apply(mutation *statev1.Resource, effect *Effect) (undo func(), err error) {
	table, err := t.getOrCreateTable(mutation.Kind)
	if err != nil {
		return nil, err
	}
	if mutation.IsDeleted {
		undo, err = table.Delete(mutation.Id, effect)
	} else {
		undo, err = table.Put(mutation.Id, mutation.Body, effect)
	}
	if err != nil {
		return nil, fmt.Errorf("%s %d: %w", KindID(mutation.Kind), mutation.Id, err)
	}
	return undo, nil
}

// Encode iterates over the mutations that recreate all resources.
func (t *Tables) Encode() iter.Seq[*statev1.Resource] {
	return func(yield func(*statev1.Resource) bool) {
		for _, entry := range t.getEntries() {
			for id, body := range entry.table.Encode() {
				if !yield(&statev1.Resource{Kind: uint32(entry.kind), Id: id, Body: body}) {
					return
				}
			}
		}
	}
}

// Clone returns a copy whose changes do not affect t, or nil if t is nil.
func (t *Tables) Clone() *Tables {
	if t == nil {
		return nil
	}
	clone := &Tables{slices.Clone(t.entries)}
	for index, entry := range t.entries {
		clone.entries[index].table = entry.table.Clone()
	}
	return clone
}

// Len returns the number of resources of all kinds.
func (t *Tables) Len() (count int) {
	for _, entry := range t.getEntries() {
		count += entry.table.Len()
	}
	return count
}

// EstimateBytes returns about the memory of all resources.
func (t *Tables) EstimateBytes() (byteCount int) {
	for _, entry := range t.getEntries() {
		byteCount += entry.table.EstimateBytes()
	}
	return byteCount
}
