package model

// tenantTable holds the tenants of a shard. Unlike a Go map, it lets a Prefetcher load a lookup step by step.
type tenantTable struct {
	records slab[*Tenant]
	byID    hashIndex
}

func (t *tenantTable) findSlot(id uint64) uint32 {
	return t.byID.find(hashID(id), func(slot uint32) bool { return (*t.records.get(slot)).id == id })
}

// get returns nil for an unknown ID.
func (t *tenantTable) get(id uint64) *Tenant {
	if slot := t.findSlot(id); slot != 0 {
		return *t.records.get(slot)
	}
	return nil
}

// insert adds a tenant whose ID is not in the table.
func (t *tenantTable) insert(tenant *Tenant) {
	slot := t.records.allocate()
	*t.records.edit(slot) = tenant
	t.byID.insert(hashID(tenant.id), slot)
}

// remove deletes a tenant that must exist.
func (t *tenantTable) remove(id uint64) {
	slot := t.findSlot(id)
	t.byID.remove(hashID(id), slot)
	t.records.release(slot)
}

func (t *tenantTable) iterate(yield func(*Tenant) bool) {
	for _, page := range t.records.pages {
		for _, tenant := range page {
			if tenant != nil && !yield(tenant) {
				return
			}
		}
	}
}
