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
	// History has the tenant's latest port changes up to Version. It should start at the result of CheckFrontends.
	History model.PortHistory
	// If IsSelective is true, the result has only those untracked hosts that are in HostIDs.
	IsSelective bool
	HostIDs     []uint64
	// DepartedHostIDs are the candidates for Result.SettledHostIDs.
	DepartedHostIDs []uint64
}

// Result describes one instant at which every listed frontend was clear or could be skipped. If the listed gateways have the
// version too, it is in force once each of the tenant's hosts in UntrackedHostIDs and UnobservedHostIDs, and one host of each
// stale pair, has reported it.
type Result struct {
	UntrackedHostIDs []uint64
	// UnobservedHostIDs has the hosts of the skipped frontends that are behind the start of Query.History.
	UnobservedHostIDs []uint64
	StalePairs        []HostPair
	// SkippedFrontends has the frontend of each host that is in a stale pair because that frontend was skipped.
	SkippedFrontends map[uint64]SkippedFrontend
	// SettledHostIDs have saved every change of the tenant's ports up to the version.
	SettledHostIDs []uint64
}

// SkippedFrontend names a frontend that is not clear. Published is closed at its next publication.
type SkippedFrontend struct {
	Name      string
	Published <-chan struct{}
}

// ListBlockingPairs returns the stale pairs for neither host of which isConfirmed returns true.
func (r *Result) ListBlockingPairs(isConfirmed func(hostID uint64) bool) []HostPair {
	return slices.DeleteFunc(slices.Clone(r.StalePairs), func(pair HostPair) bool { return isConfirmed(pair[0]) || isConfirmed(pair[1]) })
}

// CheckFrontends returns a nil channel if every listed frontend is clear for query.Version or may be skipped. Those have finished
// all changes up to start. Otherwise published is closed at the next publication that may make a difference.
func (t *Table) CheckFrontends(query Query) (start model.HistoryPoint, published <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	version := query.Version
	skipped, pendingName := t.classifyFrontends(query)
	if pendingName != "" {
		return model.HistoryPoint{}, t.getSignal(pendingName).Next()
	}
	start = model.HistoryPoint{Index: version.Index, Version: version.Version}
	for _, source := range skipped {
		finished := source.getFinishedPoint(version)
		start = model.HistoryPoint{Index: min(start.Index, finished.Index), Version: min(start.Version, finished.Version)}
	}
	return start, nil
}

// classifyFrontends returns the listed frontends that the wait skips, or the name of one that it needs.
func (t *Table) classifyFrontends(query Query) (skipped []*frontend, pendingName string) {
	version := query.Version
	for _, server := range query.List.Servers {
		if server.Role != model.RoleFrontend {
			continue
		}
		switch source := t.frontends[server.Name]; {
		case source == nil || source.latest.ProcessId != server.ProcessId:
			return nil, server.Name
		case source.latest.Covers(version):
		case source.latest.GetExactVersion(version.TenantId) == 0:
			return nil, server.Name // A withheld port need not have changed lately, nor be on a host that the frontend follows.
		case source.latest.HasReached(version) || t.isRepresented(source, query):
			skipped = append(skipped, source)
		default:
			return nil, server.Name
		}
	}
	return skipped, ""
}

// Evaluate returns no result unless every listed frontend is clear or may be skipped now, and the table has query.List. published
// is then nil, or closed at the next publication that may make a difference. An earlier result of CheckFrontends does not
// suffice: a frontend may since have superseded a listed session, and hold its rules as exceptions.
func (t *Table) Evaluate(query Query) (result *Result, published <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.list != query.List || t.isIndexStale {
		return nil, nil
	}
	skipped, pendingName := t.classifyFrontends(query)
	result = &Result{StalePairs: t.rules.listStalePairs(query.Version.TenantId, query.Version.Version)}
	if pendingName == "" {
		pendingName = t.addSkippedHosts(result, skipped, query)
	}
	if pendingName != "" {
		return nil, t.getSignal(pendingName).Next()
	}
	if query.IsSelective {
		result.UntrackedHostIDs = slices.DeleteFunc(slices.Clone(query.HostIDs), t.isTracked)
	} else {
		for hostID := range t.untracked.All() {
			result.UntrackedHostIDs = append(result.UntrackedHostIDs, hostID)
		}
	}
	// A host with a departure that a skipped frontend has not finished is in a stale pair with itself.
	isListed := func(latest *session) bool { return latest.listing != nil }
	for _, hostID := range query.DepartedHostIDs {
		if t.isTracked(hostID) && !t.hasLatestSession(hostID, isListed) {
			result.SettledHostIDs = append(result.SettledHostIDs, hostID)
		}
	}
	return result, nil
}
