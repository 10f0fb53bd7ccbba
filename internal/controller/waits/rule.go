package waits

import (
	"context"
	"maps"
	"slices"
	"time"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/clearance"
	"fathom.example/fathom/internal/controller/fleet"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
)

const (
	// A wait that the rule has not decided evaluates it again after 1/ruleRetryDivisor of its age, within these bounds. Up
	// to the upper one, the publication that it lacks also wakes it.
	ruleRetryDivisor     = 8
	minRuleRetryInterval = 3 * time.Millisecond
	maxRuleRetryInterval = 100 * time.Millisecond
	// maxEvaluatedHostCount bounds the hosts that one evaluation looks up. So many are untracked only just after a baseline,
	// or among agents of an earlier release, and a wait then needs most hosts' claims anyway.
	maxEvaluatedHostCount = 1 << 16
)

func (t versionTarget) encode() *queryv1.AwaitedVersion {
	return &queryv1.AwaitedVersion{
		TenantId: t.tenantID, Version: t.version, Shard: uint32(model.ShardOfID(t.tenantID)), Epoch: t.epoch, Index: t.index,
	}
}

// rulePreparation holds the round trips that the rule needs for target.
type rulePreparation struct {
	target versionTarget
	// readResult receives the result of a linearizable read of shard 0 that started after target was committed.
	readResult chan error
}

func (v *Waiter) prepareRule(ctx context.Context, target versionTarget) *rulePreparation {
	v.members.Hub.AwaitVersion(target.encode())
	preparation := &rulePreparation{target, make(chan error, 1)}
	go func() { preparation.readResult <- v.shards.WaitForShard(ctx, model.SystemShard) }()
	return preparation
}

// prepareRuleEarly lets the rule's round trips overlap the linearizable read of the tenant's shard. It returns nil unless
// the request names a whole tenant by its ID, and the local replica has the version already.
func (v *Waiter) prepareRuleEarly(ctx context.Context, request *fathomv1.WaitForVersionRequest) *rulePreparation {
	target := versionTarget{tenantID: request.GetTenantId(), version: request.GetVersion()}
	if _, list := v.readServerList(); !list.IsActive() || len(request.GetPorts()) > 0 || !access.GetCaller(ctx).ReachesTenant(target.tenantID) {
		return nil
	}
	v.shards.ReadShardOfID(target.tenantID, func(state machine.TenantState) {
		if tenant := state.Catalog.Replica().Tenant(target.tenantID); tenant != nil && target.version <= tenant.Version() {
			target.epoch = state.Position.Epoch
			target.index = state.RecentVersions.FindIndex(target.tenantID, target.version, state.Position.Index)
		}
	})
	if target.index == 0 {
		return nil
	}
	return v.prepareRule(ctx, target)
}

// startRule returns a channel that is closed once the version of wait is in force on all of its tenant's hosts by the rule
// of package clearance. It returns nil while the cluster has no server list.
func (v *Waiter) startRule(ctx context.Context, wait *versionWait) <-chan struct{} {
	if _, list := v.readServerList(); !list.IsActive() || wait.omitsRule {
		return nil
	}
	passed := make(chan struct{})
	go func() {
		if v.waitForRule(ctx, wait) {
			close(passed)
		}
	}()
	return passed
}

func (v *Waiter) readServerList() (epoch uint64, list *model.ServerList) {
	v.shards.System.Read(func(state machine.SystemState) {
		epoch, list = state.Position.Epoch, state.Registry.Replica().Servers()
	})
	return epoch, list
}

// waitForRule returns false if ctx ends first.
func (v *Waiter) waitForRule(ctx context.Context, wait *versionWait) bool {
	startedAt := time.Now()
	wait.lastSkipTime = startedAt
	awaited := wait.encode()
	preparation := wait.early
	if preparation == nil || preparation.target != wait.versionTarget {
		preparation = v.prepareRule(ctx, wait.versionTarget)
	}
	readErr := <-preparation.readResult
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	// readList is nil until a read of shard 0 has succeeded. An earlier list may lack a server that joined before the version.
	var readList *model.ServerList
	var member *ruleMember
	defer func() { member.leaveGroup() }()
	var peerPassed <-chan struct{}
	for {
		if readErr != nil {
			readErr = v.shards.WaitForShard(ctx, model.SystemShard)
		}
		if readErr == nil && readList == nil {
			if epoch, list := v.readServerList(); epoch == wait.epoch {
				readList = list
				member = v.ruleGroups.joinGroup(wait)
			}
		}
		var changed <-chan struct{}
		if readList != nil {
			var hasPassed bool
			if hasPassed, changed = v.checkRule(wait, readList, awaited, member); hasPassed {
				return true
			}
		}
		if peerPassed == nil && time.Since(startedAt) >= minRuleRetryInterval {
			peerPassed = v.startPeerWait(ctx, wait.versionTarget)
		}
		interval := min(max(time.Since(startedAt)/ruleRetryDivisor, minRuleRetryInterval), maxRuleRetryInterval)
		if interval == maxRuleRetryInterval {
			changed = nil
		}
		timer.Reset(interval)
		select {
		case <-changed:
		case <-timer.C:
		case <-member.getPassed():
			return true
		case <-peerPassed:
			return true
		case <-ctx.Done():
			return false
		}
	}
}

// checkRule evaluates the rule once. Unless it has passed, changed is nil or closed when that may be different.
func (v *Waiter) checkRule(
	wait *versionWait, readList *model.ServerList, awaited *queryv1.AwaitedVersion, member *ruleMember,
) (hasPassed bool, changed <-chan struct{}) {
	hub := v.members.Hub
	changed = hub.ServerViewChanged.Next()
	view := hub.GetServerView()
	if view == nil || view.List.Index < readList.Index || !view.CoversGateways(int(awaited.Shard), awaited.Epoch, awaited.Index) {
		return false, changed
	}
	if !hub.HasResponsiveMember(auth.RoleGateway) {
		return false, changed // A version that no gateway enforces would revoke, but permit nothing.
	}
	query := clearance.Query{List: view.List, Version: awaited}
	start, published := v.claims.Clearances.CheckFrontends(query)
	if published != nil {
		return false, published
	}
	if !start.Covers(model.HistoryPoint{Index: wait.index, Version: wait.version}) {
		if !v.skipBudget.allowsEvaluation(wait.lastSkipTime) {
			return false, nil
		}
		wait.lastSkipTime = time.Now()
		defer v.skipBudget.chargeEvaluation(wait.lastSkipTime)
	}
	changed = nil
	hasPassed = member.evaluateRule(func() bool {
		v.refreshClearances(view.Epoch, view.List)
		query.History = v.readPortHistory(wait, start)
		hasPassed, changed = v.checkHosts(wait, query)
		return hasPassed
	})
	return hasPassed, changed
}

// checkHosts is the part of checkRule that follows once the gateways of query.List have the version.
func (v *Waiter) checkHosts(wait *versionWait, query clearance.Query) (hasPassed bool, changed <-chan struct{}) {
	shard := int(query.Version.Shard)
	fencedIDs, isBounded := v.selectEvaluatedHosts(wait, &query)
	if !isBounded {
		return false, nil
	}
	var departureIndexes map[uint64]uint64
	if wait.isIndexExact {
		departureIndexes = v.shards.Tenants[shard].Departures.FindLastIndexes(wait.tenantID, wait.index)
		query.DepartedHostIDs = slices.Collect(maps.Keys(departureIndexes))
	}
	result, published := v.claims.Clearances.Evaluate(query)
	// A server that lets a peer start from its state withdraws its confirmation before its next publication.
	if latest := v.members.Hub.GetServerView(); result == nil || latest == nil || latest.List != query.List {
		return false, published
	}
	isConfirmed := func(hostID uint64) bool {
		return v.claims.hasClaim(hostID, func(claim hostClaim) bool { return claim.confirmsTarget(wait.versionTarget) }) || v.hasHostStopped(hostID)
	}
	if pairs := result.ListBlockingPairs(isConfirmed); len(pairs) > 0 {
		return false, v.handleBlockingPairs(wait, result, pairs)
	}
	// A fence withdraws the trust in a host, so a fenced one counts as untracked.
	untrackedIDs := append(result.UntrackedHostIDs, fencedIDs...)
	if !query.IsSelective {
		untrackedIDs = v.selectAwaitedHosts(wait.tenantID, untrackedIDs)
	}
	untrackedIDs = append(untrackedIDs, v.selectAwaitedHosts(wait.tenantID, result.UnobservedHostIDs)...)
	if len(v.claims.trimConfirmed(untrackedIDs, wait.versionTarget)) > 0 {
		return false, nil
	}
	v.settledDepartures.addHosts(shard, wait.epoch, result.SettledHostIDs, departureIndexes)
	return true, nil
}

// selectEvaluatedHosts makes query look up either the tenant's hosts or the untracked ones, whichever are fewer. It returns
// at least the tenant's fenced hosts.
func (v *Waiter) selectEvaluatedHosts(wait *versionWait, query *clearance.Query) (fencedIDs []uint64, isBounded bool) {
	suspectCount := v.claims.Clearances.CountUntrackedHosts()
	v.shards.System.Read(func(state machine.SystemState) { suspectCount += state.Registry.Replica().CountFencedHosts() })
	if min(wait.portCount, suspectCount) > maxEvaluatedHostCount {
		return nil, false
	}
	if query.IsSelective = wait.portCount < suspectCount; query.IsSelective {
		query.HostIDs = v.listAwaitedHosts(&versionWait{versionTarget: wait.versionTarget})
	}
	v.shards.System.Read(func(state machine.SystemState) {
		registry := state.Registry.Replica()
		if query.IsSelective {
			fencedIDs = slices.DeleteFunc(slices.Clone(query.HostIDs), func(hostID uint64) bool { return !registry.IsFenced(hostID) })
		} else {
			fencedIDs = slices.Collect(registry.FencedHostIDs())
		}
	})
	return fencedIDs, true
}

// selectAwaitedHosts returns those of hostIDs that listAwaitedHosts would return for the whole tenant.
func (v *Waiter) selectAwaitedHosts(tenantID uint64, hostIDs []uint64) (awaitedIDs []uint64) {
	if len(hostIDs) == 0 {
		return nil
	}
	v.shards.ReadShardOfID(tenantID, func(state machine.TenantState) {
		if tenant := state.Catalog.Replica().Tenant(tenantID); tenant != nil {
			awaitedIDs = state.Catalog.SelectHostIDs(tenant, hostIDs)
		}
	})
	// Departures are read last, so that a port which leaves meanwhile is in one of the two lists.
	departed := fleet.HostSet{}
	departed.Add(v.shards.Tenants[model.ShardOfID(tenantID)].Departures.ListHosts(tenantID)...)
	for _, hostID := range hostIDs {
		if departed.Contains(hostID) && !v.hasHostStopped(hostID) {
			awaitedIDs = append(awaitedIDs, hostID)
		}
	}
	return awaitedIDs
}
