package clearance

import (
	"slices"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/model"
)

// Query asks which hosts keep a version from being in force.
type Query struct {
	// List is an active list that was read linearizably after Version was committed, or a later one.
	List    *model.ServerList
	Version *queryv1.AwaitedVersion
	// If IsSelective is true, the result has only those untracked hosts that are in HostIDs.
	IsSelective bool
	HostIDs     []uint64
	// DepartedHostIDs are the candidates for Result.SettledHostIDs.
	DepartedHostIDs []uint64
}

// Result describes one instant at which every listed frontend was clear. If the listed gateways have the version too, it
// is in force once each of the tenant's hosts in UntrackedHostIDs, and one host of each stale pair, has reported it.
type Result struct {
	UntrackedHostIDs []uint64
	StalePairs       []HostPair
	// SettledHostIDs have saved every change of the tenant's ports up to the version.
	SettledHostIDs []uint64
}

// HasStalePair reports whether there is a stale pair for neither host of which isConfirmed returns true.
func (r *Result) HasStalePair(isConfirmed func(hostID uint64) bool) bool {
	return slices.ContainsFunc(r.StalePairs, func(pair HostPair) bool { return !isConfirmed(pair[0]) && !isConfirmed(pair[1]) })
}

// CheckFrontends reports whether the clearance of every frontend of list covers version. If not, published is closed at
// the next publication of one that does not.
func (t *Table) CheckFrontends(list *model.ServerList, version *queryv1.AwaitedVersion) (published <-chan struct{}, areClear bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if name, isFound := t.findPendingFrontend(list, version); isFound {
		return t.getSignal(name).Next(), false
	}
	return nil, true
}

func (t *Table) findPendingFrontend(list *model.ServerList, version *queryv1.AwaitedVersion) (name string, isFound bool) {
	for _, server := range list.Servers {
		if server.Role != model.RoleFrontend {
			continue
		}
		if source := t.frontends[server.Name]; source == nil || source.latest.ProcessId != server.ProcessId || !source.latest.Covers(version) {
			return server.Name, true
		}
	}
	return "", false
}

// Evaluate returns nil unless every listed frontend is clear now, and the table has query.List. An earlier result of
// CheckFrontends does not suffice: a frontend may since have superseded a listed session, and hold its rules as exceptions.
func (t *Table) Evaluate(query Query) *Result {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, isPending := t.findPendingFrontend(query.List, query.Version)
	if isPending || t.list != query.List || t.isIndexStale {
		return nil
	}
	result := &Result{StalePairs: t.rules.listStalePairs(query.Version.TenantId, query.Version.Version)}
	if query.IsSelective {
		result.UntrackedHostIDs = slices.DeleteFunc(slices.Clone(query.HostIDs), t.isTracked)
	} else {
		for hostID := range t.untracked.All() {
			result.UntrackedHostIDs = append(result.UntrackedHostIDs, hostID)
		}
	}
	for _, hostID := range query.DepartedHostIDs {
		if t.isTracked(hostID) && t.isResponsive(hostID) {
			result.SettledHostIDs = append(result.SettledHostIDs, hostID)
		}
	}
	return result
}
