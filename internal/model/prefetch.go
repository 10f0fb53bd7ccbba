package model

import (
	"net/netip"
	"unsafe"
)

const (
	cacheLineSize = 64
	// maxPrefetchBytes bounds what is loaded of one tenant's rules, rule terms or routes.
	maxPrefetchBytes = 24 * cacheLineSize
)

// Prefetcher loads into the CPU cache what the lookups for a batch of packets will read. One lookup
// is a chain of about 20 cache misses; the Prefetcher advances all chains together, one link at a
// time, so that the misses overlap (journal/gateway-packet-path.md). It affects no result. The zero
// value is ready for use, and needs the same locking as any reader.
type Prefetcher struct {
	lookups []prefetchLookup
	// lines holds an address in each cache line of the current step.
	lines []*byte
	// checksum keeps the compiler from removing the loads.
	checksum byte
}

type prefetchLookup struct {
	shard                                 *Shard
	tenantID                              uint64
	tenant                                *Tenant
	sourceHash, destinationHash, hostHash uint32
	destination                           *portRecord
}

// Add adds a packet of a tenant of shard to the batch.
func (p *Prefetcher) Add(shard *Shard, tenantID, sourcePortID uint64, destinationAddress netip.Addr) {
	p.lookups = append(p.lookups, prefetchLookup{
		shard: shard, tenantID: tenantID, sourceHash: hashID(sourcePortID), destinationHash: hashAddress(tenantID, destinationAddress),
	})
}

// Load loads the batch's tenants, ports, rules, routes and destination hosts, and empties the batch.
func (p *Prefetcher) Load(registry *Registry) {
	if len(p.lookups) > 1 {
		p.runStep(registry, (*Prefetcher).addIndexEntries)
		p.runStep(registry, (*Prefetcher).addPortsAndRules)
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
	checksum := p.checksum
	for _, line := range p.lines {
		checksum += *line
	}
	clear(p.lines)
	p.checksum, p.lines = checksum, p.lines[:0]
}

func (p *Prefetcher) addIndexEntries(_ *Registry, lookup *prefetchLookup) {
	if lookup.tenant = lookup.shard.tenants[lookup.tenantID]; lookup.tenant != nil {
		addRecords(p, lookup.tenant, 1)
	}
	p.addHashEntry(&lookup.shard.ports.byID, lookup.sourceHash)
	p.addHashEntry(&lookup.shard.ports.byAddress, lookup.destinationHash)
}

func (p *Prefetcher) addPortsAndRules(_ *Registry, lookup *prefetchLookup) {
	ports, tenant := &lookup.shard.ports, lookup.tenant
	if tenant == nil {
		return
	}
	if slot := ports.byID.find(lookup.sourceHash, acceptSlot); slot != 0 {
		addRecords(p, ports.records.get(slot), 1)
	}
	if slot := ports.byAddress.find(lookup.destinationHash, acceptSlot); slot != 0 {
		lookup.destination = ports.records.get(slot)
		addRecords(p, lookup.destination, 1)
	} else {
		addRecords(p, unsafe.SliceData(tenant.routes), len(tenant.routes))
	}
	if tenant.rules.index == nil {
		addRecords(p, unsafe.SliceData(tenant.rules.records), len(tenant.rules.records))
		addRecords(p, unsafe.SliceData(tenant.rules.terms), len(tenant.rules.terms))
	}
}

func (p *Prefetcher) addHostIndexEntry(registry *Registry, lookup *prefetchLookup) {
	if lookup.destination != nil {
		lookup.hostHash = hashID(lookup.destination.hostID)
		p.addHashEntry(&registry.hostsByID, lookup.hostHash)
	}
}

func (p *Prefetcher) addHost(registry *Registry, lookup *prefetchLookup) {
	if slot := registry.hostsByID.find(lookup.hostHash, acceptSlot); slot != 0 {
		addRecords(p, registry.hosts.get(slot), 1)
	}
}

// acceptSlot skips the comparison of keys, which would wait for the record.
func acceptSlot(uint32) bool { return true }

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
