package core

import (
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/session/sessioncodec"
)

// A tenant whose permission sets take this much memory gets no further one. Flows that need one use the gateways.
const (
	maxSetBytesPerHost   = 8 << 20
	maxSetBytesPerTenant = 96 << 20
)

// permissionTable counts references to permission sets. Equal sets have one address.
type permissionTable struct {
	references map[*policy.Permissions]setReference
	byteCount  int
}

type setReference struct {
	// id names the set in a session.
	id    uint64
	count int
}

// retain adds a reference. It returns the set's ID, which is newID if the table did not have the set.
func (t *permissionTable) retain(set *policy.Permissions, newID uint64) uint64 {
	if t.references == nil {
		t.references = map[*policy.Permissions]setReference{}
	}
	reference := t.references[set]
	if reference.count == 0 {
		reference.id = newID
		t.byteCount += set.Size()
	}
	reference.count++
	t.references[set] = reference
	return reference.id
}

// release removes a reference, and returns the set's ID and whether that was the last one.
func (t *permissionTable) release(set *policy.Permissions) (id uint64, isUnused bool) {
	reference := t.references[set]
	reference.count--
	if reference.count > 0 {
		t.references[set] = reference
		return reference.id, false
	}
	delete(t.references, set)
	t.byteCount -= set.Size()
	return reference.id, true
}

func (t *permissionTable) canRetain(set *policy.Permissions, maxByteCount int) bool {
	return set == nil || t.byteCount < maxByteCount || t.references[set].count > 0
}

func (h *hostTenant) hasCapacityForSets(result ruleResult, maxTenantByteCount int) bool {
	for _, set := range result.listSets() {
		if !h.rules.sets.canRetain(set, maxSetBytesPerHost) || !h.tenant.rules.sets.canRetain(set, maxTenantByteCount) {
			return false
		}
	}
	return true
}

// retainSet returns the ID by which the host knows set, or 0 for nil. It adds the set to update if the host lacks it.
func (h *hostTenant) retainSet(set *policy.Permissions, update *sessionv1.Update) uint64 {
	if set == nil {
		return 0
	}
	rules := h.session.rules
	id := h.rules.sets.retain(set, rules.lastSetID+1)
	if id > rules.lastSetID {
		rules.lastSetID = id
		h.tenant.rules.sets.retain(set, 0)
		update.PermissionSets = append(update.PermissionSets, sessioncodec.EncodePermissions(id, set))
	}
	return id
}

// releaseSets undoes retainSet for both sets of result.
func (h *hostTenant) releaseSets(result ruleResult) {
	for _, set := range result.listSets() {
		if set == nil {
			continue
		}
		id, isUnused := h.rules.sets.release(set)
		if isUnused {
			h.tenant.rules.sets.release(set)
			h.session.rules.removedSetIDs = append(h.session.rules.removedSetIDs, id)
		}
	}
}
