package model

// Only the labels of tenants that have looked one up are in labelTable.byLabel, so that other tenants do not pay for the index.
// A tenant's first lookup requests its entries, which deferred work then adds.

import (
	"bytes"
	"hash/maphash"
	"sync"

	"fathom.example/fathom/internal/base/containment"
)

const (
	// labelsPerIndexStep keeps a step of deferred work at about 0.3 ms.
	labelsPerIndexStep = 2048
	// maxScannedPortCount is the size of the largest tenant whose lookups visit each port until its labels are indexed.
	maxScannedPortCount = 1024
)

var labelHashSeed = maphash.MakeSeed()

// labelIndexState says which labels of a tenant are in labelTable.byLabel.
type labelIndexState uint8

const (
	labelIndexAbsent labelIndexState = iota
	// labelIndexPartial covers the ports that precede labelIndexQueue.nextSlots in the tenant's list, and any that were renamed.
	labelIndexPartial
	labelIndexComplete
)

// labelIndexQueue holds the tenants whose index is requested and incomplete, in the order of their next steps.
type labelIndexQueue struct {
	// mutex is for the readers of the shard, which add tenants. Its writer excludes them, and does not take it.
	mutex   sync.Mutex
	tenants []*Tenant
	// nextSlots has a key for each of tenants. Its value is valid with labelIndexPartial.
	nextSlots map[*Tenant]uint32
	// currentTenant is the one that indexLabels is visiting, and so the one at fault after a panic.
	currentTenant *Tenant
}

// addTenant returns false if tenant is already queued.
func (q *labelIndexQueue) addTenant(tenant *Tenant) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if _, isQueued := q.nextSlots[tenant]; isQueued {
		return false
	}
	if q.nextSlots == nil {
		q.nextSlots = map[*Tenant]uint32{}
	}
	q.tenants, q.nextSlots[tenant] = append(q.tenants, tenant), 0
	return true
}

// getNextUnindexedTenant returns nil if t is nil or no index is pending.
func (t *labelTable) getNextUnindexedTenant() *Tenant {
	if t == nil {
		return nil
	}
	t.queue.mutex.Lock()
	defer t.queue.mutex.Unlock()
	if len(t.queue.tenants) == 0 {
		return nil
	}
	return t.queue.tenants[0]
}

func hashLabel(tenantID uint64, label []byte) uint32 {
	return uint32(mixWords(maphash.Bytes(labelHashSeed, label), tenantID))
}

// RequestLabelIndex makes deferred work index the tenant's labels, and returns true if that work is new. It requires
// Shard.HasPortLabels, and may run concurrently with readers.
func (t *Tenant) RequestLabelIndex() bool {
	return t.labelIndexState == labelIndexAbsent && !t.hasLabelIndexFailed && t.shard.ports.labels.queue.addTenant(t)
}

// CanFindLabels reports whether PortByLabel takes a bounded time. That needs RequestLabelIndex only in a large tenant.
func (t *Tenant) CanFindLabels() bool {
	return t.labelIndexState == labelIndexComplete || t.portCount <= maxScannedPortCount
}

// PortByLabel returns the tenant's port with this DNS label, which must not be empty. It requires Shard.HasPortLabels.
func (t *Tenant) PortByLabel(label []byte) (Port, bool) {
	ports := &t.shard.ports
	hasLabel := func(slot uint32) bool {
		var buffer labelBuffer
		return bytes.Equal(ports.labels.getPages().appendLabel(buffer[:0], slot), label)
	}
	slot := t.firstPortSlot
	if t.labelIndexState == labelIndexComplete {
		slot = ports.labels.byLabel.find(hashLabel(t.id, label), func(slot uint32) bool {
			return ports.records.get(slot).tenantID == t.id && hasLabel(slot)
		})
	} else {
		for slot != 0 && !hasLabel(slot) {
			slot = ports.tenantLists.next(slot)
		}
	}
	return ports.get(slot), slot != 0
}

// setIndexed adds or removes the entry of the label in portSlot, unless the label is empty or the tenant has no index.
func (t *labelTable) setIndexed(tenant *Tenant, portSlot uint32, isIndexed bool) {
	if tenant.labelIndexState == labelIndexAbsent {
		return
	}
	var buffer labelBuffer
	label := t.getPages().appendLabel(buffer[:0], portSlot)
	if len(label) == 0 {
		return
	}
	hash := hashLabel(tenant.id, label)
	switch hasEntry := t.byLabel.find(hash, func(slot uint32) bool { return slot == portSlot }) != 0; {
	case isIndexed && !hasEntry:
		t.byLabel.insert(hash, portSlot)
	case !isIndexed && hasEntry:
		t.byLabel.remove(hash, portSlot)
	}
}

// prepareLabelUnlink must precede the removal of slot from its tenant's list. A port that is put again returns at the head of
// that list, which a partial index has passed.
func (t *portTable) prepareLabelUnlink(tenant *Tenant, slot uint32) {
	if tenant.labelIndexState != labelIndexPartial || t.labels == nil {
		return
	}
	t.labels.setIndexed(tenant, slot, true)
	if nextSlots := t.labels.queue.nextSlots; nextSlots[tenant] == slot {
		nextSlots[tenant] = t.tenantLists.next(slot)
	}
}

// indexLabels visits about labelsPerIndexStep ports of the queued tenants. One that has more ports goes to the end of the queue.
func (s *Shard) indexLabels() {
	labels := s.ports.labels
	for remainingCount := labelsPerIndexStep; remainingCount > 0 && labels.getNextUnindexedTenant() != nil; remainingCount-- {
		queue := &labels.queue
		tenant := popTenant(&queue.tenants)
		slot := queue.nextSlots[tenant]
		delete(queue.nextSlots, tenant)
		if s.Tenant(tenant.id) != tenant {
			continue
		}
		queue.currentTenant = tenant
		containment.InjectPanic(containment.SiteLabelIndex, tenant.id)
		if tenant.labelIndexState == labelIndexAbsent {
			tenant.labelIndexState, slot = labelIndexPartial, tenant.firstPortSlot
		}
		for ; slot != 0 && remainingCount > 0; slot, remainingCount = s.ports.tenantLists.next(slot), remainingCount-1 {
			labels.setIndexed(tenant, slot, true)
		}
		queue.currentTenant = nil
		if slot == 0 {
			tenant.labelIndexState = labelIndexComplete
		} else {
			queue.tenants, queue.nextSlots[tenant] = append(queue.tenants, tenant), slot
		}
	}
}
