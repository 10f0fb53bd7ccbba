package model

import (
	"cmp"
	"unsafe"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
)

// maxPrefetchedChangeCount keeps what has been loaded in the first-level cache until it is used.
const maxPrefetchedChangeCount = 32

// changePrefetcher does for a batch of changes what Prefetcher does for a batch of packets.
// It looks only at the first mutation of each change, which is usually the only one.
type changePrefetcher struct {
	Prefetcher
	shard   *Shard
	changes []prefetchedChange
}

type prefetchedChange struct {
	mutation *statev1.Mutation
	tenantID uint64
	tenant   *Tenant
	// portID and hostID are 0 unless the mutation concerns a port, and that port's host is indexed.
	portID, hostID uint64
	// The slots are 0 if the hash is not in the index.
	tenantSlot, portSlot uint32
}

func (p *changePrefetcher) loadChanges(shard *Shard, records []DecodedRecord) {
	if shard == nil || len(records) < 2 {
		return
	}
	p.shard = shard
	for _, record := range records {
		if change := record.change; len(change.Mutations) > 0 {
			added := prefetchedChange{mutation: change.Mutations[0], tenantID: change.TenantId}
			p.changes = append(p.changes, added)
		}
	}
	for _, addLines := range [...]func(*changePrefetcher, *prefetchedChange){
		(*changePrefetcher).addChangedIndexEntries,
		(*changePrefetcher).addChangedRecords,
		(*changePrefetcher).addNeighbors,
		(*changePrefetcher).addTenantTables,
	} {
		for index := range p.changes {
			addLines(p, &p.changes[index])
		}
		p.loadLines()
	}
	clear(p.changes)
	p.changes = p.changes[:0]
	p.shard = nil
}

func (p *changePrefetcher) addChangedIndexEntries(change *prefetchedChange) {
	ports := &p.shard.ports
	p.addHashEntry(&p.shard.tenants.byID, hashID(change.tenantID))
	change.portID = cmp.Or(change.mutation.GetPutPort().GetId(), change.mutation.GetDeletePortId())
	if port := change.mutation.GetPutPort(); port != nil {
		p.addPortInsertion(ports, change.tenantID, port)
		p.addHostHeadEntry(change, port.HostId)
	} else if change.portID != 0 {
		p.addHashEntry(&ports.byID, hashID(change.portID))
	}
}

func (p *changePrefetcher) addHostHeadEntry(change *prefetchedChange, hostID uint64) {
	if ports := &p.shard.ports; ports.indexHosts {
		change.hostID = hostID
		p.addHashEntry(&ports.hostHeads, hashID(hostID))
	}
}

func (p *changePrefetcher) addChangedRecords(change *prefetchedChange) {
	tenants := &p.shard.tenants
	change.tenantSlot = addIndexedRecord(&p.Prefetcher, &tenants.byID, &tenants.records, hashID(change.tenantID))
	if ports := &p.shard.ports; change.portID != 0 {
		change.portSlot = addIndexedRecord(&p.Prefetcher, &ports.byID, &ports.records, hashID(change.portID))
		p.addLink(&ports.tenantLists, change.portSlot)
		p.addLink(&ports.hostLists, change.portSlot)
		if change.mutation.GetDeletePortId() != 0 {
			p.addLabelPage(ports, change.portSlot)
		}
	}
}

// addNeighbors adds the tenant, and what the removal of an existing port modifies.
func (p *changePrefetcher) addNeighbors(change *prefetchedChange) {
	if change.tenantSlot != 0 {
		change.tenant = *p.shard.tenants.records.get(change.tenantSlot)
		addRecords(&p.Prefetcher, change.tenant, 1)
	}
	ports := &p.shard.ports
	port := ports.get(change.portSlot)
	if !port.Exists() {
		return
	}
	if port.addressCount() > 0 {
		p.addHashEntry(&ports.byAddress, hashAddress(port.TenantID(), port.address(0)))
	}
	p.addHostHeadEntry(change, port.HostID())
	if ports.labels != nil && change.mutation.GetDeletePortId() != 0 {
		p.addLabelHead(ports, change.portSlot)
	}
	for _, lists := range [...]*slotLists{&ports.tenantLists, &ports.hostLists} {
		if own := lists.findLink(change.portSlot); own != nil {
			p.addLink(lists, own.previous)
			p.addLink(lists, own.next)
		}
	}
}

func (p *changePrefetcher) addTenantTables(change *prefetchedChange) {
	ports := &p.shard.ports
	if change.hostID != 0 {
		p.addLink(&ports.hostLists, addIndexedRecord(&p.Prefetcher, &ports.hostHeads, &ports.records,
			hashID(change.hostID)))
	}
	switch tenant := change.tenant; {
	case tenant == nil:
	case change.portID != 0:
		p.addLink(&ports.tenantLists, tenant.firstPortSlot)
		if ports.labels != nil && change.mutation.GetDeletePortId() != 0 {
			p.addLabelTail(ports.labels, change.portSlot)
		}
		if labels := ports.labels; labels != nil && tenant.labelIndexState != labelIndexAbsent {
			var buffer labelBuffer
			label := change.mutation.GetPutPort().GetDnsLabel()
			if change.mutation.GetDeletePortId() != 0 {
				label = labels.getPages().appendLabel(buffer[:0], change.portSlot)
			}
			p.addLabelEntry(labels, tenant.id, label)
		}
	case change.mutation.GetPutRule() != nil || change.mutation.GetDeleteRuleId() != 0:
		records, _ := tenant.rules.GetLookupMemory()
		addRecords(&p.Prefetcher, unsafe.SliceData(records), len(records))
	default:
		p.addRoutingTable(tenant)
	}
}

func (p *Prefetcher) addLink(lists *slotLists, slot uint32) {
	if found := lists.findLink(slot); found != nil {
		addRecords(p, found, 1)
	}
}

// findLink returns nil for slot 0 and for a slot beyond the last page.
func (l *slotLists) findLink(slot uint32) *link {
	if slot == 0 || int(slot/slabPageSize) >= len(l.links.pages) {
		return nil
	}
	return l.links.get(slot)
}
