package core

import (
	"slices"

	"fathom.example/fathom/internal/model"
)

// maxUnstableChangeCount bounds one shard's queue while no gateway acknowledges.
const maxUnstableChangeCount = 1 << 18

type unstableChange struct {
	index, tenantID, version uint64
}

// unstableTenant describes a tenant with changes above the stable position.
type unstableTenant struct {
	stableVersion uint64
	changeCount   int
}

// stableTracker knows each tenant's version at the stable position.
type stableTracker struct {
	positions model.Positions
	// queues holds, per shard, the changes above the stable position.
	queues  [][]unstableChange
	tenants map[uint64]unstableTenant
	// floor is where the queues start. Until positions reach it, isKnown is false
	// and every stable version counts as 0.
	floor   model.Positions
	isKnown bool
	// wasReset is true from a reset until the next advance.
	wasReset bool
}

// reset discards the history before floor.
func (t *stableTracker) reset(floor model.Positions) {
	t.floor = floor.Clone()
	t.isKnown = false
	t.wasReset = true
	t.queues = make([][]unstableChange, len(floor.Indexes))
	t.tenants = map[uint64]unstableTenant{}
}

func (t *stableTracker) recordChange(shard int, index, tenantID, version uint64) {
	tenant, found := t.tenants[tenantID]
	if !found {
		tenant.stableVersion = version - 1
	}
	tenant.changeCount++
	t.tenants[tenantID] = tenant
	t.queues[shard] = append(t.queues[shard], unstableChange{index, tenantID, version})
}

// getStableVersion returns the version at the stable position of a tenant that is now at currentVersion.
func (t *stableTracker) getStableVersion(tenantID, currentVersion uint64) uint64 {
	if !t.isKnown {
		return 0
	}
	if tenant, found := t.tenants[tenantID]; found {
		return tenant.stableVersion
	}
	return currentVersion
}

// advanceShard consumes the changes of shard that are now stable, and calls visit with the tenant of each.
func (t *stableTracker) advanceShard(shard int, visit func(tenantID uint64)) {
	queue := t.queues[shard]
	for ; len(queue) > 0 && queue[0].index <= t.positions.Indexes[shard]; queue = queue[1:] {
		change := queue[0]
		if tenant := t.tenants[change.tenantID]; tenant.changeCount > 1 {
			t.tenants[change.tenantID] = unstableTenant{stableVersion: change.version, changeCount: tenant.changeCount - 1}
		} else {
			delete(t.tenants, change.tenantID)
		}
		visit(change.tenantID)
	}
	t.queues[shard] = queue
}

// advance calls visit with the tenant of each change that has become stable. current is the replica's position. If
// affectsAllTenants is true, the stable version of any tenant may have risen, or returned to 0.
func (t *stableTracker) advance(current model.Positions, visit func(tenantID uint64)) (affectsAllTenants bool) {
	if slices.ContainsFunc(t.queues, func(queue []unstableChange) bool { return len(queue) > maxUnstableChangeCount }) {
		t.reset(current)
	}
	affectsAllTenants = t.wasReset
	t.wasReset = false
	if len(t.floor.Indexes) == 0 || t.positions.Epoch != t.floor.Epoch || !t.positions.Covers(t.floor) {
		return affectsAllTenants
	}
	affectsAllTenants = !t.isKnown
	t.isKnown = true
	for shard := range t.queues {
		t.advanceShard(shard, visit)
	}
	return affectsAllTenants
}
