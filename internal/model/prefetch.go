package model

import (
	"net/netip"
	"unsafe"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
)

const (
	cacheLineSize = 64
	// maxPrefetchBytes bounds what is loaded of one tenant's rules, rule terms or routes.
	maxPrefetchBytes = 24 * cacheLineSize
)

// Prefetcher loads into the CPU cache what the lookups for a batch of packets will read. One lookup
// is a chain of about 20 cache misses; the Prefetcher advances all chains together, one link at a
// time, so that the misses overlap (journal/decisions/gateway-packet-path.md). It affects no result. The zero
// value is ready for use, and needs the same locking as any reader.
type Prefetcher struct {
	lookups []prefetchLookup
	// lines holds an address in each cache line of the current step.
	lines []*byte
	// checksum keeps the compiler from removing the loads.
	checksum byte
}

type prefetchLookup struct {
	shard                                             *Shard
	tenant                                            *Tenant
	destinationAddress                                netip.Addr
	tenantHash, sourceHash, destinationHash, hostHash uint32
	// tenantSlot and destinationSlot are 0 if the hash is not in the index.
	tenantSlot, destinationSlot uint32
	// isRouted means that destinationHash is that of the ID of a next hop.
	isRouted bool
}

// Add adds a packet of a tenant of shard to the batch.
func (p *Prefetcher) Add(shard *Shard, tenantID, sourcePortID uint64, destinationAddress netip.Addr) {
	p.lookups = append(p.lookups, prefetchLookup{
		shard:              shard,
		destinationAddress: destinationAddress,
		tenantHash:         hashID(tenantID),
		sourceHash:         hashID(sourcePortID),
		destinationHash:    hashAddress(tenantID, destinationAddress),
	})
}

// Load loads the batch's tenants, ports, rules, routes and destination hosts, and empties the batch.
func (p *Prefetcher) Load(registry *Registry) {
	if len(p.lookups) > 1 {
		p.runStep(registry, (*Prefetcher).addIndexEntries)
		p.runStep(registry, (*Prefetcher).addPorts)
		p.runStep(registry, (*Prefetcher).addTenant)
		p.runStep(registry, (*Prefetcher).addRulesAndRoutes)
		p.runStep(registry, (*Prefetcher).addNextHopIndexEntry)
		p.runStep(registry, (*Prefetcher).addNextHop)
		p.runStep(registry, (*Prefetcher).addHostIndexEntry)
		p.runStep(registry, (*Prefetcher).addHost)
	}
	clear(p.lookups)
	p.lookups = p.lookups[:0]
}

// runStep collects the addresses first, because the CPU overlaps loads only in a short loop
// without a branch that depends on them.
func (p *Prefetcher) runStep(registry *Registry, addLines func(*Prefetcher, *Registry, *prefetchLookup)) {
	for index := range p.lookups {
		addLines(p, registry, &p.lookups[index])
	}
	p.loadLines()
}

func (p *Prefetcher) loadLines() {
	checksum := p.checksum
	for _, line := range p.lines {
		checksum += *line
	}
	clear(p.lines)
	p.checksum = checksum
	p.lines = p.lines[:0]
}

// addPortInsertion adds the index entries of a new port's ID and first IPv4 address.
func (p *Prefetcher) addPortInsertion(ports *portTable, tenantID uint64, port *statev1.Port) {
	p.addHashEntry(&ports.byID, hashID(port.Id))
	if len(port.Ipv4Addresses) >= 4 {
		p.addHashEntry(&ports.byAddress, hashAddress(tenantID, netip.AddrFrom4([4]byte(port.Ipv4Addresses))))
	}
}

func (p *Prefetcher) addIndexEntries(_ *Registry, lookup *prefetchLookup) {
	p.addHashEntry(&lookup.shard.tenants.byID, lookup.tenantHash)
	p.addHashEntry(&lookup.shard.ports.byID, lookup.sourceHash)
	p.addHashEntry(&lookup.shard.ports.byAddress, lookup.destinationHash)
}

func (p *Prefetcher) addPorts(_ *Registry, lookup *prefetchLookup) {
	tenants := &lookup.shard.tenants
	ports := &lookup.shard.ports
	lookup.tenantSlot = addIndexedRecord(p, &tenants.byID, &tenants.records, lookup.tenantHash)
	addIndexedRecord(p, &ports.byID, &ports.records, lookup.sourceHash)
	lookup.destinationSlot = addIndexedRecord(p, &ports.byAddress, &ports.records, lookup.destinationHash)
}

func (p *Prefetcher) addTenant(_ *Registry, lookup *prefetchLookup) {
	if lookup.tenantSlot != 0 {
		lookup.tenant = *lookup.shard.tenants.records.get(lookup.tenantSlot)
		addRecords(p, lookup.tenant, 1)
	}
}

func (p *Prefetcher) addRulesAndRoutes(_ *Registry, lookup *prefetchLookup) {
	tenant := lookup.tenant
	if tenant == nil {
		return
	}
	if lookup.destinationSlot == 0 {
		p.addRoutingTable(tenant)
	}
	first, second := tenant.rules.GetLookupMemory()
	addRecords(p, unsafe.SliceData(first), len(first))
	addRecords(p, unsafe.SliceData(second), len(second))
}

func (p *Prefetcher) addRoutingTable(tenant *Tenant) {
	first, byteCount := tenant.routes.GetLookupMemory()
	addRecords(p, first, byteCount)
}

func (p *Prefetcher) addNextHopIndexEntry(_ *Registry, lookup *prefetchLookup) {
	if lookup.tenant == nil || lookup.destinationSlot != 0 {
		return
	}
	if nextHopPortID, found := lookup.tenant.routes.MatchNextHop(lookup.destinationAddress); found {
		lookup.isRouted = true
		lookup.destinationHash = hashID(nextHopPortID)
		p.addHashEntry(&lookup.shard.ports.byID, lookup.destinationHash)
	}
}

func (p *Prefetcher) addNextHop(_ *Registry, lookup *prefetchLookup) {
	if ports := &lookup.shard.ports; lookup.isRouted {
		lookup.destinationSlot = addIndexedRecord(p, &ports.byID, &ports.records, lookup.destinationHash)
	}
}

func (p *Prefetcher) addHostIndexEntry(registry *Registry, lookup *prefetchLookup) {
	if lookup.destinationSlot != 0 {
		lookup.hostHash = hashID(lookup.shard.ports.records.get(lookup.destinationSlot).hostID)
		p.addHashEntry(&registry.hostsByID, lookup.hostHash)
	}
}

func (p *Prefetcher) addHost(registry *Registry, lookup *prefetchLookup) {
	addIndexedRecord(p, &registry.hostsByID, &registry.hosts, lookup.hostHash)
}

// addIndexedRecord adds the first record with this hash, and returns its slot or 0. It does not
// compare keys, which would wait for the record.
func addIndexedRecord[T any](p *Prefetcher, index *hashIndex, records *slab[T], hash uint32) uint32 {
	slot := index.find(hash, func(uint32) bool { return true })
	if slot != 0 {
		addRecords(p, records.get(slot), 1)
	}
	return slot
}

func (p *Prefetcher) addHashEntry(index *hashIndex, hash uint32) {
	if index.count > 0 {
		addRecords(p, &index.entries[hash&uint32(len(index.entries)-1)], 1)
	}
}

// addRecords adds the cache lines of count consecutive records.
func addRecords[T any](p *Prefetcher, first *T, count int) {
	size := min(uintptr(count)*unsafe.Sizeof(*first), maxPrefetchBytes)
	for offset := uintptr(0); offset < size; offset += cacheLineSize - (uintptr(unsafe.Pointer(first))+offset)%cacheLineSize {
		p.lines = append(p.lines, (*byte)(unsafe.Add(unsafe.Pointer(first), offset)))
	}
}
