package model

import (
	"iter"
	"net/netip"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/base/containment"
)

// portTable holds all ports of a shard, with their indexes.
type portTable struct {
	records   slab[portRecord]
	overflows slab[portOverflow]
	byID      hashIndex
	byAddress hashIndex
	// tenantLists links the ports of each tenant; Tenant holds the head.
	tenantLists slotLists
	// hostLists links the ports of each host and hostHeads finds the head. Both
	// are empty unless indexHosts is set.
	hostLists  slotLists
	hostHeads  hashIndex
	indexHosts bool
	// labels is nil unless it has the label of every port.
	labels *labelTable
	// isChanging is true during an insertion or a removal, so after a panic it shows that the indexes may be inconsistent.
	isChanging bool
	// overflowByteCount is the sum of estimateOverflowBytes.
	overflowByteCount int
}

func makePortTable(options Options) portTable {
	var labels *labelTable
	if options.IndexLabels {
		labels = &labelTable{}
	}
	return portTable{indexHosts: options.IndexHosts, labels: labels}
}

func viewPort(record *portRecord, overflows slabPages[portOverflow]) Port {
	if record.overflowSlot == 0 {
		return Port{record: record}
	}
	return Port{record, overflows.get(record.overflowSlot)}
}

// get returns the port in slot, or the zero Port for slot 0.
func (t *portTable) get(slot uint32) Port {
	if slot == 0 {
		return Port{}
	}
	return viewPort(t.records.get(slot), t.overflows.pages)
}

func (t *portTable) findByID(id uint64) uint32 {
	return t.byID.find(hashID(id), func(slot uint32) bool { return t.records.get(slot).id == id })
}

func (t *portTable) findByAddress(tenantID uint64, address netip.Addr) uint32 {
	return t.byAddress.find(hashAddress(tenantID, address), func(slot uint32) bool {
		port := t.get(slot)
		return port.TenantID() == tenantID && port.HasAddress(address)
	})
}

func (t *portTable) findHostHead(hostID uint64) uint32 {
	return t.hostHeads.find(hashID(hostID), func(slot uint32) bool { return t.records.get(slot).hostID == hostID })
}

func (t *portTable) iterateList(lists *slotLists, head uint32) iter.Seq[Port] {
	return func(yield func(Port) bool) {
		for slot := head; slot != 0; slot = lists.next(slot) {
			if !yield(t.get(slot)) {
				return
			}
		}
	}
}

// insert adds a port whose ID is not in the table, and returns its slot.
func (t *portTable) insert(tenant *Tenant, message *statev1.Port) (uint32, error) {
	var record portRecord
	var overflow portOverflow
	needsOverflow, err := decodePort(tenant.id, message, &record, &overflow)
	if err != nil {
		return 0, err
	}
	t.isChanging = true
	if needsOverflow {
		record.overflowSlot = t.overflows.allocate()
		*t.overflows.edit(record.overflowSlot) = overflow
	}
	slot := t.records.allocate()
	*t.records.edit(slot) = record
	t.byID.insert(hashID(record.id), slot)
	port := t.get(slot)
	for i := range port.addressCount() {
		t.byAddress.insert(hashAddress(tenant.id, port.address(i)), slot)
	}
	containment.InjectPanic(containment.SitePortTable, tenant.id)
	t.tenantLists.prepend(tenant.firstPortSlot, slot)
	tenant.firstPortSlot = slot
	tenant.portCount++
	t.overflowByteCount += estimateOverflowBytes(port)
	if t.indexHosts && record.hostID != 0 {
		head := t.findHostHead(record.hostID)
		t.hostLists.prepend(head, slot)
		t.replaceHostHead(record.hostID, head, slot)
	}
	t.isChanging = false
	t.updateLabel(tenant, slot, message.DnsLabel)
	return slot, nil
}

// remove deletes the port in slot with its label.
func (t *portTable) remove(tenant *Tenant, slot uint32) {
	t.updateLabel(tenant, slot, []byte{})
	t.removeRecord(tenant, slot)
}

// removeRecord leaves the label in slot. The next insert must be of the same port, and reuses the slot.
func (t *portTable) removeRecord(tenant *Tenant, slot uint32) {
	t.isChanging = true
	port := t.get(slot)
	t.byID.remove(hashID(port.ID()), slot)
	for i := range port.addressCount() {
		t.byAddress.remove(hashAddress(tenant.id, port.address(i)), slot)
	}
	t.prepareLabelUnlink(tenant, slot)
	tenant.firstPortSlot = t.tenantLists.remove(tenant.firstPortSlot, slot)
	tenant.portCount--
	t.overflowByteCount -= estimateOverflowBytes(port)
	if hostID := port.HostID(); t.indexHosts && hostID != 0 {
		head := t.findHostHead(hostID)
		t.replaceHostHead(hostID, head, t.hostLists.remove(head, slot))
	}
	if port.overflow != nil {
		t.overflows.release(port.record.overflowSlot)
	}
	t.records.release(slot)
	t.isChanging = false
}

func (t *portTable) replaceHostHead(hostID uint64, oldHead, newHead uint32) {
	hash := hashID(hostID)
	if oldHead != 0 {
		t.hostHeads.remove(hash, oldHead)
	}
	if newHead != 0 {
		t.hostHeads.insert(hash, newHead)
	}
}
