package external

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"unsafe"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model/resource"
)

// Mapping is a statev1.AddressMapping.
type Mapping struct {
	PublicAddressID, ReservationID uint64
	Public, Private                netip.Addr
	// NATID, FirstPort and PortCount are 0 unless the mapping is a block.
	NATID                uint64
	FirstPort, PortCount uint16
}

// IsBlock reports whether the mapping covers only some port numbers of its public address.
func (m *Mapping) IsBlock() bool { return m.NATID != 0 }

// ContainsPort reports whether the mapping is a block that has port.
func (m *Mapping) ContainsPort(port uint16) bool { return port-m.FirstPort < m.PortCount }

// Access is a statev1.PortAccess. It has at most one public address of each family, and one block.
type Access struct{ Mappings []Mapping }

// FindMappings returns the public address and the block of the private address. Either may be nil, and so may a.
func (a *Access) FindMappings(private netip.Addr) (public, block *Mapping) {
	if a == nil {
		return nil, nil
	}
	for index := range a.Mappings {
		switch mapping := &a.Mappings[index]; {
		case mapping.Private != private:
		case mapping.IsBlock():
			block = mapping
		default:
			public = mapping
		}
	}
	return public, block
}

func decodeAccess(message *statev1.PortAccess) (*Access, error) {
	access := &Access{Mappings: make([]Mapping, len(message.Mappings))}
	for index, encoded := range message.Mappings {
		public, _ := netip.AddrFromSlice(encoded.PublicAddress)
		private, isValid := netip.AddrFromSlice(encoded.PrivateAddress)
		if !isValid || public.BitLen() != private.BitLen() || uint64(encoded.FirstPort)+uint64(encoded.PortCount) > math.MaxUint16+1 {
			return nil, fmt.Errorf("mapping from %x to %x with %d ports from %d is malformed",
				encoded.PrivateAddress, encoded.PublicAddress, encoded.PortCount, encoded.FirstPort)
		}
		access.Mappings[index] = Mapping{
			PublicAddressID: encoded.PublicAddressId, ReservationID: encoded.ReservationId, Public: public, Private: private,
			NATID: encoded.NatId, FirstPort: uint16(encoded.FirstPort), PortCount: uint16(encoded.PortCount),
		}
	}
	return access, nil
}

// Encode implements resource.Record.
func (a *Access) Encode() resource.Body {
	message := &statev1.PortAccess{}
	for _, mapping := range a.Mappings {
		message.Mappings = append(message.Mappings, &statev1.AddressMapping{
			PublicAddressId: mapping.PublicAddressID, ReservationId: mapping.ReservationID,
			PublicAddress: mapping.Public.AsSlice(), PrivateAddress: mapping.Private.AsSlice(),
			NatId: mapping.NATID, FirstPort: uint32(mapping.FirstPort), PortCount: uint32(mapping.PortCount),
		})
	}
	return message
}

// EstimateBytes implements resource.Record.
func (a *Access) EstimateBytes() int {
	return int(unsafe.Sizeof(*a)) + len(a.Mappings)*int(unsafe.Sizeof(Mapping{})+unsafe.Sizeof(mappingEntry{}))
}

// AddEffect implements resource.Record. A mapping replaces the default route of its private address.
func (a *Access) AddEffect(effect *resource.Effect) {
	for _, mapping := range a.Mappings {
		effect.Prefixes = append(effect.Prefixes, netip.PrefixFrom(mapping.Private, mapping.Private.BitLen()))
	}
}

type accessTable = resource.IndexedTable[*Access, *mappingIndex]

func newAccessTable() resource.Table {
	return &accessTable{Records: resource.NewRecords(decodeAccess), Index: &mappingIndex{}}
}

type mappingEntry struct {
	*Mapping
	portID uint64
}

// mappingIndex orders the mappings by public address and first port.
type mappingIndex struct{ entries []mappingEntry }

func (i *mappingIndex) search(public netip.Addr, port uint16) (position int, isExact bool) {
	return slices.BinarySearchFunc(i.entries, public, func(entry mappingEntry, public netip.Addr) int {
		return cmp.Or(entry.Public.Compare(public), cmp.Compare(entry.FirstPort, port))
	})
}

func (i *mappingIndex) AddRecord(portID uint64, record *Access) {
	for index := range record.Mappings {
		mapping := &record.Mappings[index]
		position, _ := i.search(mapping.Public, mapping.FirstPort)
		i.entries = slices.Insert(i.entries, position, mappingEntry{mapping, portID})
	}
}

func (i *mappingIndex) RemoveRecord(_ uint64, record *Access) {
	for _, mapping := range record.Mappings {
		position, _ := i.search(mapping.Public, mapping.FirstPort)
		i.entries = slices.Delete(i.entries, position, position+1)
	}
}

func (i *mappingIndex) Clone() *mappingIndex { return &mappingIndex{slices.Clone(i.entries)} }

// GetAccesses returns the records in the tables of a tenant, by port ID.
func GetAccesses(tables *resource.Tables) *resource.Records[*Access] {
	if table := resource.GetTable[*accessTable](tables, AccessKind); table != nil {
		return table.Records
	}
	return nil
}

// GetAccess returns nil for a port without a public address or a block.
func GetAccess(tables *resource.Tables, portID uint64) *Access {
	access, _ := GetAccesses(tables).Get(portID)
	return access
}

// FindMapping returns the tenant's mapping of a public address, or the block of it that has port, or nil.
func FindMapping(tables *resource.Tables, public netip.Addr, port uint16) (portID uint64, _ *Mapping) {
	table := resource.GetTable[*accessTable](tables, AccessKind)
	if table == nil {
		return 0, nil
	}
	position, isExact := table.Index.search(public, port)
	if !isExact {
		position--
	}
	if position < 0 {
		return 0, nil
	}
	if entry := table.Index.entries[position]; entry.Public == public && (!entry.IsBlock() || entry.ContainsPort(port)) {
		return entry.portID, entry.Mapping
	}
	return 0, nil
}

// FindFreeBlock returns the lowest port among firstPort, firstPort+size and so on for which FindMapping returns nil.
func FindFreeBlock(tables *resource.Tables, public netip.Addr, firstPort, size int) (port int, found bool) {
	var entries []mappingEntry
	if table := resource.GetTable[*accessTable](tables, AccessKind); table != nil {
		first, _ := table.Index.search(public, 0)
		end, _ := table.Index.search(public, math.MaxUint16) // No block starts with that port.
		entries = table.Index.entries[first:end]
	}
	// The entries before position start at or below port.
	position := 0
	for port := firstPort; port <= math.MaxUint16; port += size {
		for position < len(entries) && int(entries[position].FirstPort) <= port {
			position++
		}
		if position == 0 || entries[position-1].IsBlock() && !entries[position-1].ContainsPort(uint16(port)) {
			return port, true
		}
	}
	return 0, false
}

// CountMappings returns the number of the tenant's mappings and blocks that have the public address.
func CountMappings(tables *resource.Tables, public netip.Addr) int {
	table := resource.GetTable[*accessTable](tables, AccessKind)
	if table == nil {
		return 0
	}
	first, _ := table.Index.search(public, 0)
	end, _ := table.Index.search(public, math.MaxUint16) // No block starts with that port.
	return end - first
}
