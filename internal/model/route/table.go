package route

import (
	"iter"
	"net/netip"
	"slices"
	"unsafe"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model/addressbits"
)

type tableKey struct {
	address addressbits.Bits
	length  uint8
	isIPv6  bool
}

func makeKey(address netip.Addr, length int) tableKey {
	return tableKey{addressbits.Convert(address), uint8(length), !address.Is4()}
}

// precedes orders keys by family, address and length.
func (k *tableKey) precedes(other *tableKey) bool {
	switch {
	case k.isIPv6 != other.isIPv6:
		return other.isIPv6
	case k.address.High != other.address.High:
		return k.address.High < other.address.High
	case k.address.Low != other.address.Low:
		return k.address.Low < other.address.Low
	default:
		return k.length < other.length
	}
}

// subnetMarker is the nextHopPortID of a subnet's record. No ID reaches this value.
const subnetMarker = ^uint64(0)

type record struct {
	key               tableKey
	id, nextHopPortID uint64
	dns               *statev1.DnsSettings
}

func (r *record) toRoute() Route {
	route := Route{ID: r.id, Prefix: netip.PrefixFrom(r.key.address.ToAddress(r.key.isIPv6), int(r.key.length))}
	if r.nextHopPortID == subnetMarker {
		route.Subnet = true
		route.DNS = r.dns
	} else {
		route.NextHopPortID = r.nextHopPortID
	}
	return route
}

func makeRecord(prefix netip.Prefix, message *statev1.Route) record {
	converted := record{
		key:           makeKey(prefix.Addr(), prefix.Bits()),
		id:            message.Id,
		nextHopPortID: message.NextHopPortId,
		dns:           message.Dns.CloneVT(),
	}
	if message.Subnet {
		converted.nextHopPortID = subnetMarker
	}
	return converted
}

// Table is a tenant's routing table. Its zero value is empty.
type Table struct {
	// records is sorted by key.
	records []record
	// dnsByteCount is the sum of estimateDNSBytes over the subnets.
	dnsByteCount int
}

// countThrough returns the number of sorted records whose key is at most key.
func countThrough(records []record, key *tableKey) int {
	low := 0
	high := len(records)
	for low < high {
		if middle := int(uint(low+high) / 2); key.precedes(&records[middle].key) {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

// findIndex returns the index of key, or the index at which to insert it.
func (t *Table) findIndex(key tableKey) (int, bool) {
	count := countThrough(t.records, &key)
	if count > 0 && t.records[count-1].key == key {
		return count - 1, true
	}
	return count, false
}

// findLongestMatch returns the longest prefix that contains address, or nil. If
// the address's predecessor in the table does not contain it, any match contains
// the bits that the two share, so the search repeats for that shorter prefix.
func (t *Table) findLongestMatch(address netip.Addr) *record {
	key := makeKey(address, address.BitLen())
	for records := t.records; ; {
		count := countThrough(records, &key)
		if count == 0 || records[count-1].key.isIPv6 != key.isIPv6 {
			return nil
		}
		candidate := &records[count-1]
		commonLength := min(candidate.key.address.CountCommonBits(key.address), int(key.length))
		if commonLength >= int(candidate.key.length) {
			return candidate
		}
		key.address = key.address.Truncate(commonLength)
		key.length = uint8(commonLength)
		records = records[:count-1]
	}
}

func (t *Table) putRecord(added record) (previous record, existed bool) {
	index, existed := t.findIndex(added.key)
	if existed {
		previous, t.records[index] = t.records[index], added
	} else {
		t.records = slices.Insert(t.records, index, added)
	}
	t.dnsByteCount += estimateDNSBytes(added.dns) - estimateDNSBytes(previous.dns)
	return previous, existed
}

func (t *Table) removeRecord(prefix netip.Prefix) (previous record, existed bool) {
	index, existed := t.findIndex(makeKey(prefix.Addr(), prefix.Bits()))
	if existed {
		previous = t.records[index]
		t.records = slices.Delete(t.records, index, index+1)
		t.dnsByteCount -= estimateDNSBytes(previous.dns)
	}
	return previous, existed
}

// Len returns the number of entries, subnets included.
func (t *Table) Len() int { return len(t.records) }

// All iterates over the entries, ordered by prefix.
func (t *Table) All() iter.Seq[Route] {
	return func(yield func(Route) bool) {
		for index := range t.records {
			if !yield(t.records[index].toRoute()) {
				return
			}
		}
	}
}

// Get returns the entry with exactly this prefix.
func (t *Table) Get(prefix netip.Prefix) (Route, bool) {
	if index, found := t.findIndex(makeKey(prefix.Addr(), prefix.Bits())); found {
		return t.records[index].toRoute(), true
	}
	return Route{}, false
}

// Match returns the entry with the longest prefix that contains address.
func (t *Table) Match(address netip.Addr) (Route, bool) {
	if matched := t.findLongestMatch(address); matched != nil {
		return matched.toRoute(), true
	}
	return Route{}, false
}

// MatchNextHop is Match for a prefetch. For a subnet, it returns an ID that no port has.
func (t *Table) MatchNextHop(address netip.Addr) (portID uint64, found bool) {
	if matched := t.findLongestMatch(address); matched != nil {
		return matched.nextHopPortID, true
	}
	return 0, false
}

// GetLookupMemory returns the memory that a lookup may read, for a prefetch.
func (t *Table) GetLookupMemory() (first *byte, byteCount int) {
	return (*byte)(unsafe.Pointer(unsafe.SliceData(t.records))), len(t.records) * int(unsafe.Sizeof(record{}))
}

// FindWithin returns the first entry that equals prefix or lies inside it.
func (t *Table) FindWithin(prefix netip.Prefix) (Route, bool) {
	if index, _ := t.findIndex(makeKey(prefix.Addr(), prefix.Bits())); index < len(t.records) {
		entry := t.records[index].toRoute()
		return entry, prefix.Overlaps(entry.Prefix)
	}
	return Route{}, false
}

// OverlapsSubnet reports whether prefix lies inside a subnet or contains one.
func (t *Table) OverlapsSubnet(prefix netip.Prefix) bool {
	if entry, _ := t.Match(prefix.Addr()); entry.Subnet {
		return true
	}
	for index, _ := t.findIndex(makeKey(prefix.Addr(), prefix.Bits())); index < len(t.records); index++ {
		if entry := t.records[index].toRoute(); entry.Subnet || !prefix.Overlaps(entry.Prefix) {
			return prefix.Overlaps(entry.Prefix)
		}
	}
	return false
}

// ComputeUniformLength returns the length of the widest prefix around address that is entirely inside or
// entirely outside each entry. The two neighbors of address in the table decide that.
func (t *Table) ComputeUniformLength(address netip.Addr) (length int) {
	key := makeKey(address, address.BitLen())
	successor := countThrough(t.records, &key)
	for index := max(successor-1, 0); index < min(successor+1, len(t.records)); index++ {
		if neighbor := &t.records[index].key; neighbor.isIPv6 == key.isIPv6 {
			length = max(length, min(int(neighbor.length), neighbor.address.CountCommonBits(key.address)+1))
		}
	}
	return length
}
