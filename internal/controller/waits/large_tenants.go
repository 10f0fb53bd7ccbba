package waits

// A tenant that boots 15,000 VMs a second has hundreds of waits a second, and one stall leaves thousands in progress. Each
// would evaluate the rule repeatedly, and then follow 400,000 hosts. A version in force implies the earlier ones, so the
// waits of a large tenant share both. See journal/decisions/waits-of-large-tenants.md.

import (
	"sync"
	"time"

	"fathom.example/fathom/internal/controller/admission"
)

const (
	// maxEvaluatorCount waits of a large tenant look up hosts for the rule at a time. The others try again later.
	maxEvaluatorCount = 2
	// Beyond maxExactWatchCount watches of a large tenant, the waits of each batch interval share one of their highest version.
	// That delays a wait by up to the interval, which therefore grows only with the cost of a watch.
	maxExactWatchCount   = 2
	batchIntervalPerPort = time.Microsecond
	maxBatchInterval     = 400 * time.Millisecond
	// maxBatchAnswerHostCount bounds the pending hosts of such a watch that one of its waits looks up or names.
	maxBatchAnswerHostCount = 2048
	// Such a watch keeps its list of pending hosts for batchLifetimePerHost for each of them.
	batchLifetimePerHost = 10 * time.Microsecond
)

// tenantKey identifies the versions that are ordered among each other.
type tenantKey struct{ tenantID, epoch uint64 }

func (t versionTarget) getTenantKey() tenantKey { return tenantKey{t.tenantID, t.epoch} }

func (w *versionWait) isOfLargeTenant() bool {
	return w.isWholeTenant() && w.portCount >= admission.MinSharedWaitPortCount
}

// ruleGroups holds the waits of large tenants that evaluate the rule. It is safe for concurrent use.
type ruleGroups struct {
	mutex    sync.Mutex
	byTenant map[tenantKey]*ruleGroup
}

type ruleGroup struct {
	members map[*ruleMember]struct{}
	// joinCount numbers the members.
	joinCount      uint64
	evaluatorCount int
}

// ruleMember is one wait in a ruleGroup. Its methods accept a nil receiver, which stands for a wait that shares nothing.
type ruleMember struct {
	groups *ruleGroups
	group  *ruleGroup
	target versionTarget
	// settlesDepartures is set if the wait's own evaluation would log the departures up to its version.
	settlesDepartures bool
	number            uint64
	// passed is closed when the rule has passed for target or a later version.
	passed chan struct{}
}

// joinGroup is called after the wait's read of shard 0, so that every later evaluation has the fences that preceded the wait.
func (g *ruleGroups) joinGroup(wait *versionWait) *ruleMember {
	if !wait.isOfLargeTenant() {
		return nil
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	group := g.byTenant[wait.getTenantKey()]
	if group == nil {
		group = &ruleGroup{members: map[*ruleMember]struct{}{}}
		g.byTenant[wait.getTenantKey()] = group
	}
	group.joinCount++
	member := &ruleMember{g, group, wait.versionTarget, wait.isIndexExact, group.joinCount, make(chan struct{})}
	group.members[member] = struct{}{}
	return member
}

func (m *ruleMember) leaveGroup() {
	if m == nil {
		return
	}
	m.groups.mutex.Lock()
	defer m.groups.mutex.Unlock()
	delete(m.group.members, m)
	if key := m.target.getTenantKey(); len(m.group.members) == 0 && m.groups.byTenant[key] == m.group {
		delete(m.groups.byTenant, key)
	}
}

func (m *ruleMember) getPassed() <-chan struct{} {
	if m == nil {
		return nil
	}
	return m.passed
}

// evaluateRule returns the result of evaluate, or false without calling it if the group has maxEvaluatorCount evaluations in
// progress. A success passes the members with an earlier version that had joined before the call.
func (m *ruleMember) evaluateRule(evaluate func() bool) bool {
	if m == nil {
		return evaluate()
	}
	mutex, group := &m.groups.mutex, m.group
	mutex.Lock()
	lastNumber, isBusy := group.joinCount, group.evaluatorCount == maxEvaluatorCount
	if !isBusy {
		group.evaluatorCount++
	}
	mutex.Unlock()
	if isBusy {
		return false
	}
	hasPassed := evaluate()
	mutex.Lock()
	defer mutex.Unlock()
	group.evaluatorCount--
	if !hasPassed {
		return false
	}
	for member := range group.members {
		if member.number <= lastNumber && member.target.version <= m.target.version && (m.settlesDepartures || !member.settlesDepartures) {
			close(member.passed)
			delete(group.members, member)
		}
	}
	return true
}

// joinBatch returns the watch that the tenant's waits of the next batch interval share. v.mutex must be held.
func (v *Waiter) joinBatch(wait *versionWait) *hostWatch {
	key := wait.getTenantKey()
	if watch := v.openBatches[key]; watch != nil {
		target := &watch.watcher.target
		target.version, target.index = max(target.version, wait.version), max(target.index, wait.index)
		return watch
	}
	watch := v.startWatch(wait, func(closed *hostWatch) {
		time.Sleep(min(time.Duration(wait.portCount)*batchIntervalPerPort, maxBatchInterval))
		v.mutex.Lock()
		defer v.mutex.Unlock()
		if v.openBatches[key] == closed {
			delete(v.openBatches, key)
		}
	})
	watch.isBatch = true
	v.openBatches[key] = watch
	return watch
}

// selectOwnPending reduces the pending hosts of a batch to those of the wait for target. If they are too many to look up, it
// returns some and counts the others, although a few of them may have target.
func (t *ClaimTable) selectOwnPending(hostIDs []uint64, target versionTarget) (pendingIDs []uint64, omittedCount int) {
	omittedCount = max(0, len(hostIDs)-maxBatchAnswerHostCount)
	pendingIDs, _, _ = t.listPending(hostIDs[omittedCount:], target)
	return pendingIDs, omittedCount
}
