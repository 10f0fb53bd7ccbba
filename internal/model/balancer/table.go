package balancer

import (
	"cmp"
	"net/netip"
	"slices"

	"fathom.example/fathom/internal/model/resource"
	"fathom.example/fathom/internal/model/ruleset"
)

type balancerTable = resource.IndexedTable[*Balancer, *balancerIndex]

func newBalancerTable() resource.Table {
	return &balancerTable{Records: resource.NewRecords(decodeBalancer), Index: &balancerIndex{}}
}

// sortedList is ordered by a key, and then by ID.
type sortedList []*Balancer

// findRange returns the elements for which compareKey, which orders an element against the key, is 0.
func (l sortedList) findRange(compareKey func(*Balancer) int) (first, end int) {
	first, _ = slices.BinarySearchFunc(l, 0, func(element *Balancer, _ int) int { return compareKey(element) })
	for end = first; end < len(l) && compareKey(l[end]) == 0; {
		end++
	}
	return first, end
}

func (l sortedList) list(compareKey func(*Balancer) int) []*Balancer {
	first, end := l.findRange(compareKey)
	return l[first:end:end]
}

// toggle inserts record, or removes it if it is present.
func (l *sortedList) toggle(record *Balancer, compareKey func(*Balancer) int) {
	index, isPresent := slices.BinarySearchFunc(*l, record.ID, func(element *Balancer, id uint64) int {
		return cmp.Or(compareKey(element), cmp.Compare(element.ID, id))
	})
	if isPresent {
		*l = slices.Delete(*l, index, index+1)
	} else {
		*l = slices.Insert(*l, index, record)
	}
}

func compareAddress(address netip.Addr) func(*Balancer) int {
	return func(element *Balancer) int { return element.Address.Compare(address) }
}

func compareTag(tag ruleset.TagID) func(*Balancer) int {
	return func(element *Balancer) int { return cmp.Compare(element.BackendTag, tag) }
}

func compareLabel(label string) func(*Balancer) int {
	return func(element *Balancer) int { return cmp.Compare(element.Label, label) }
}

type balancerIndex struct{ byAddress, byTag, byLabel sortedList }

func (i *balancerIndex) AddRecord(id uint64, record *Balancer) {
	if record.ID == 0 { // A record that a rollback restores may be shared with a capture.
		record.ID = id
	}
	i.toggleRecord(record)
}

func (i *balancerIndex) RemoveRecord(_ uint64, record *Balancer) { i.toggleRecord(record) }

func (i *balancerIndex) toggleRecord(record *Balancer) {
	i.byAddress.toggle(record, compareAddress(record.Address))
	i.byTag.toggle(record, compareTag(record.BackendTag))
	i.byLabel.toggle(record, compareLabel(record.Label))
}

func (i *balancerIndex) Clone() *balancerIndex {
	return &balancerIndex{slices.Clone(i.byAddress), slices.Clone(i.byTag), slices.Clone(i.byLabel)}
}

var emptyIndex balancerIndex

func getIndex(tables *resource.Tables) *balancerIndex {
	if table := resource.GetTable[*balancerTable](tables, Kind); table != nil {
		return table.Index
	}
	return &emptyIndex
}

// GetRecords returns the load balancers in the tables of a tenant.
func GetRecords(tables *resource.Tables) *resource.Records[*Balancer] {
	if table := resource.GetTable[*balancerTable](tables, Kind); table != nil {
		return table.Records
	}
	return nil
}

// ListByAddress returns the load balancers that have address, in order of ID. The caller must not modify the slice.
func ListByAddress(tables *resource.Tables, address netip.Addr) []*Balancer {
	return getIndex(tables).byAddress.list(compareAddress(address))
}

// ListByTag is like ListByAddress, for a backend tag.
func ListByTag(tables *resource.Tables, tag ruleset.TagID) []*Balancer {
	return getIndex(tables).byTag.list(compareTag(tag))
}

// FindByLabel returns the load balancer with this DNS label, or nil.
func FindByLabel(tables *resource.Tables, label string) *Balancer {
	if found := getIndex(tables).byLabel.list(compareLabel(label)); len(found) > 0 && label != "" {
		return found[0]
	}
	return nil
}
