// Package clearance indexes the frontends' clearances, so that a wait finds the few hosts whose own report it needs.
//
// Only a gateway or a direct rule decides a packet. Once every listed server has a version, and the frontends have no
// unfinished work for it, an earlier version can deliver a packet only through a host that is untracked, or between two
// hosts that both keep a stale direct rule. journal/decisions/in-force-rule.md has the whole argument. skipping.go lets a
// wait do without some frontends.
//
// The package has no goroutines or I/O, so a seeded simulation can drive it.
package clearance

import (
	"slices"
	"sync"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/base/densemap"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/model"
)

// indexBatchSize is the number of hosts that a pass over all of them indexes while it holds the table's lock.
const indexBatchSize = 1024

// frontend is what one link of a frontend has published.
type frontend struct {
	name string
	// latest has no sessions.
	latest  *queryv1.Clearance
	hostIDs []uint64
	// isCounted is true if the server list names the publishing process.
	isCounted bool
	// followedHostIDs has the hosts whose ports a session here follows, unless that is superseded.
	followedHostIDs densemap.Map[uint64, struct{}]
	registered      registeredRules
}

// Table holds the latest clearance of each frontend. It is safe for concurrent use.
type Table struct {
	// passMutex is held during a pass over all hosts, which releases mutex between its batches.
	passMutex sync.Mutex

	mutex     sync.Mutex
	frontends map[string]*frontend
	// published has a signal for each frontend's name, which the publications of its registrars fire too. It outlives the
	// frontend's links.
	published map[string]*notify.Signal
	// The index below describes list of epoch, unless isIndexStale is true.
	list         *model.ServerList
	epoch        uint64
	isIndexStale bool

	sessions  map[uint64][]session
	untracked densemap.Map[uint64, struct{}]
	rules     ruleIndex
	// supersededHostIDs has the hosts with a session that its frontend may evict.
	supersededHostIDs map[uint64]bool
}

// NewTable returns a table without clearances, hosts or servers.
func NewTable() *Table {
	return &Table{
		frontends: map[string]*frontend{}, published: map[string]*notify.Signal{}, list: &model.ServerList{},
		sessions: map[uint64][]session{}, rules: newRuleIndex(), supersededHostIDs: map[uint64]bool{},
	}
}

// ApplyClearance takes the next clearance of the frontend with name. It retains parts of clearance.
func (t *Table) ApplyClearance(name string, clearance *queryv1.Clearance) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	source := t.frontends[name]
	if source == nil && !clearance.IsComplete {
		return
	}
	var previousHostIDs []uint64
	if clearance.IsComplete {
		if source != nil {
			previousHostIDs = t.removeSessions(source)
		}
		source = &frontend{name: name, isCounted: t.isListed(name, clearance.ProcessId)}
		t.frontends[name] = source
	}
	source.latest = clearance.CopyWithoutSessions()
	for _, record := range clearance.Sessions {
		source.registered.setRules(record.HostId, record.RegisteredRules)
		t.setSession(source, record)
		t.indexHost(record.HostId)
	}
	for _, hostID := range previousHostIDs {
		t.indexHost(hostID)
	}
	t.getSignal(name).Broadcast()
	for _, registration := range clearance.Registrations {
		t.getSignal(registration.Name).Broadcast()
	}
}

func (t *Table) isListed(name string, processID uint64) bool {
	server := t.list.Find(model.RoleFrontend, name)
	return server != nil && server.ProcessId == processID
}

func (t *Table) getSignal(name string) *notify.Signal {
	if t.published[name] == nil {
		t.published[name] = new(notify.Signal)
	}
	return t.published[name]
}

func (t *Table) setSession(source *frontend, record *queryv1.SessionRecord) {
	sessions := t.sessions[record.HostId]
	if index := slices.IndexFunc(sessions, func(listed session) bool { return listed.frontend == source }); index >= 0 {
		sessions[index] = makeSession(source, record)
		return
	}
	t.sessions[record.HostId] = append(sessions, makeSession(source, record))
	source.hostIDs = append(source.hostIDs, record.HostId)
}

// removeSessions discards source, and returns the hosts that the caller must index again.
func (t *Table) removeSessions(source *frontend) []uint64 {
	return slices.DeleteFunc(source.hostIDs, func(hostID uint64) bool {
		sessions, isKnown := t.sessions[hostID]
		if isKnown {
			t.sessions[hostID] = slices.DeleteFunc(sessions, func(listed session) bool { return listed.frontend == source })
		}
		return !isKnown
	})
}

// SetServerList makes the index describe list of epoch, unless it describes a later one. A new baseline takes a pass
// over all hosts.
func (t *Table) SetServerList(epoch uint64, list *model.ServerList) {
	t.passMutex.Lock()
	defer t.passMutex.Unlock()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if list == t.list || epoch < t.epoch || epoch == t.epoch && list.Index < t.list.Index {
		return
	}
	needsPass := epoch != t.epoch || list.Baseline != t.list.Baseline
	t.list, t.epoch = list, epoch
	for name, source := range t.frontends {
		isCounted := t.isListed(name, source.latest.ProcessId)
		needsPass = needsPass || isCounted != source.isCounted
		source.isCounted = isCounted
	}
	if !needsPass {
		return
	}
	t.isIndexStale = true
	var hostCount int
	for hostID := range t.sessions {
		t.indexHost(hostID)
		hostCount++
		t.yieldAfterBatch(hostCount)
	}
	t.isIndexStale = false
}

// yieldAfterBatch admits publications, because the Hub waits for ApplyClearance.
func (t *Table) yieldAfterBatch(hostCount int) {
	if hostCount%indexBatchSize == 0 {
		t.mutex.Unlock()
		t.mutex.Lock()
	}
}

// AddHosts makes the table know enrolled hosts, which are untracked until a frontend publishes their session.
func (t *Table) AddHosts(hostIDs []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, hostID := range hostIDs {
		if _, isKnown := t.sessions[hostID]; !isKnown {
			t.sessions[hostID] = nil
			t.indexHost(hostID)
		}
		t.yieldAfterBatch(index + 1)
	}
}

// RemoveHosts forgets the hosts for which isDeleted returns true. It calls that without the lock.
func (t *Table) RemoveHosts(isDeleted func(hostID uint64) bool) {
	t.mutex.Lock()
	hostIDs := make([]uint64, 0, t.untracked.Len())
	for hostID := range t.untracked.All() { // The frontends untrack a host that is deleted.
		hostIDs = append(hostIDs, hostID)
	}
	t.mutex.Unlock()
	hostIDs = slices.DeleteFunc(hostIDs, func(hostID uint64) bool { return !isDeleted(hostID) })
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, hostID := range hostIDs {
		for _, removed := range t.sessions[hostID] {
			removed.frontend.followedHostIDs.Delete(hostID)
			removed.frontend.registered.setRules(hostID, nil)
		}
		delete(t.sessions, hostID)
		delete(t.supersededHostIDs, hostID)
		t.untracked.Delete(hostID)
		t.rules.setRules(hostID, nil)
	}
}

// CountUntrackedHosts returns the number of enrolled hosts whose own report each wait for their tenants needs.
func (t *Table) CountUntrackedHosts() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.untracked.Len()
}

// CountTrackedHosts returns the number of the other hosts.
func (t *Table) CountTrackedHosts() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.list.IsActive() {
		return 0
	}
	return len(t.sessions) - t.untracked.Len()
}

// HasSession reports whether any frontend has published a session of the host.
func (t *Table) HasSession(hostID uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.sessions[hostID]) > 0
}
