package clearance

// A wait skips a frontend that is not clear by assuming the worst of its last clearance: each registered rule is stale, and
// no host has acknowledged a later change of its ports. That is sound if the frontend can send no other stale rule, because
// it has the version already, or because its registrars have it. spec/registrars.pml models this.

import (
	"slices"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/model"
)

// maxUnobservedHostCount is the most hosts with which a frontend is skipped although the history of the ports is too short.
const maxUnobservedHostCount = 256

// isRepresented reports whether source must reach version before it sends a rule that its last clearance does not name. A
// registration that a registrar has not published here was answered after that registrar's clearance, and so at or above version.
func (t *Table) isRepresented(source *frontend, query Query) bool {
	latest, list, version := source.latest, query.List, query.Version
	// A registrar's new process knows no earlier registration. It changes the list, so a clearance from after that has them all.
	hasList := latest.Epoch == version.Epoch && len(latest.Indexes) > int(version.Shard) && latest.Indexes[model.SystemShard] >= list.GetResetIndex(source.name)
	isLater := func(registration *queryv1.Registration) bool {
		return registration.Name == source.name && registration.Sequence > latest.RegistrationSequence
	}
	isMissing := func(name string) bool {
		registrar := t.frontends[name]
		return registrar == nil || registrar.latest.ProcessId != list.Find(model.RoleFrontend, name).GetProcessId() ||
			!registrar.latest.HasReached(version) || slices.ContainsFunc(registrar.latest.Registrations, isLater)
	}
	return hasList && len(latest.Registrars) > 0 && !slices.ContainsFunc(latest.Registrars, isMissing)
}

// getFinishedPoint returns the point in the history of the tenant of version up to which the frontend has no unfinished work.
func (f *frontend) getFinishedPoint(version *queryv1.AwaitedVersion) model.HistoryPoint {
	return model.HistoryPoint{Index: f.latest.Indexes[version.Shard], Version: f.latest.GetExactVersion(version.TenantId)}
}

// addSkippedHosts adds to result what the frontends in skipped may hide. It returns the name of one that hides too much.
func (t *Table) addSkippedHosts(result *Result, skipped []*frontend, query Query) (pendingName string) {
	// frontendsByRule has the tenant's registered rules in the sessions that may be their hosts' latest.
	frontendsByRule := map[ruleKey]*frontend{}
	for _, source := range skipped {
		for key := range source.registered.byTenant[query.Version.TenantId] {
			if t.hasLatestSession(key.hostID, func(latest *session) bool { return latest.frontend == source }) {
				frontendsByRule[key] = source
			}
		}
		if finished := source.getFinishedPoint(query.Version); finished.Covers(query.History.Start) {
			for _, change := range query.History.Changes {
				if !finished.Covers(change.HistoryPoint) && source.followedHostIDs.Find(change.HostID) != nil {
					t.addSkippedPair(result, source, change.HostID, change.HostID)
				}
			}
		} else if source.followedHostIDs.Len() > maxUnobservedHostCount {
			return source.name
		} else {
			for hostID := range source.followedHostIDs.All() {
				result.UnobservedHostIDs = append(result.UnobservedHostIDs, hostID)
			}
		}
	}
	for key, source := range frontendsByRule {
		if frontendsByRule[key.reverse()] != nil || t.rules.isStale(key.reverse(), query.Version.Version) {
			t.addSkippedPair(result, source, key.hostID, key.peerHostID)
		}
	}
	return ""
}

// addSkippedPair adds a stale pair in which hostID has a session at source.
func (t *Table) addSkippedPair(result *Result, source *frontend, hostID, peerHostID uint64) {
	if result.SkippedFrontends == nil {
		result.SkippedFrontends = map[uint64]SkippedFrontend{}
	}
	result.SkippedFrontends[hostID] = SkippedFrontend{source.name, t.getSignal(source.name).Next()}
	result.StalePairs = append(result.StalePairs, makeHostPair(hostID, peerHostID))
}
