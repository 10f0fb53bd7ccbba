// Package waits finds out when a tenant version is in force.
//
// Each frontend publishes claims: for each of its hosts, the log positions up to which the host has saved all changes.
// A wait compares those claims with the position of its version, and asks the gateways for theirs. A host that a port has
// left is a departure, and is awaited until the log records that it has confirmed.
//
// Claims are slow, and a dead host makes none. So a wait first tries the rule of package clearance, which needs every listed
// server instead of every host, and ends with whichever of the two succeeds.
package waits

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/fleet"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/network/auth"
)

const (
	// reconnectTimeout is how long a host may be without a session before it counts as unreachable.
	reconnectTimeout = 2 * time.Second
	// A wait for a whole tenant follows the claims only after a delay, in which the rule usually decides it. A small tenant's
	// hosts can report at once. The others wait for a tick, and following them costs more for each port.
	smallWatchDelay   = 10 * time.Millisecond
	largeWatchDelay   = 100 * time.Millisecond
	watchDelayPerPort = time.Microsecond
)

// Waiter finds out when a tenant version is in force.
type Waiter struct {
	shards  *shards.Set
	members *fleet.Querier
	claims  *ClaimTable

	enrollmentScan    enrollmentScan
	settledDepartures settlementQueue
	skipBudget        skipBudget
	ruleGroups        ruleGroups
	versionsInForce   versionsInForce

	mutex sync.Mutex
	// tenantWatches holds those of whole tenants, by their target without its index.
	tenantWatches    map[versionTarget]*hostWatch
	exactWatchCounts map[tenantKey]int
	// openBatches holds the watches of joinBatch that have not listed their hosts yet.
	openBatches map[tenantKey]*hostWatch
}

// NewWaiter returns a waiter. claims must receive the settlements of the members' hub.
func NewWaiter(set *shards.Set, members *fleet.Querier, claims *ClaimTable) *Waiter {
	return &Waiter{
		shards: set, members: members, claims: claims, ruleGroups: ruleGroups{byTenant: map[tenantKey]*ruleGroup{}},
		tenantWatches: map[versionTarget]*hostWatch{}, exactWatchCounts: map[tenantKey]int{}, openBatches: map[tenantKey]*hostWatch{},
	}
}

// Run wakes the waits, and logs what the hosts have confirmed, until ctx ends.
func (v *Waiter) Run(ctx context.Context) {
	notify.RunAll(ctx, v.claims.wakeWatchers, v.pruneDepartures, v.pruneAddressReleases, v.recordEpochProgress,
		v.recordFenceConfirmations, v.maintainClearances, v.logSettledDepartures)
}

// versionWait is one WaitForVersion call.
type versionWait struct {
	versionTarget
	// portHostIDs holds the hosts of the named ports. It is nil for a whole tenant.
	portHostIDs fleet.HostSet
	// releases has those that concerned the named ports at the start of the wait.
	releases []catalog.AddressRelease
	// isTenantOlderThanEpoch is true if the tenant's ID was issued in a previous epoch.
	isTenantOlderThanEpoch bool
	// isIndexExact is true if the log is known to have no later version of the tenant up to index.
	isIndexExact bool
	// portCount is that of the tenant at the start of the wait.
	portCount int
	// early is nil unless the rule's requests were sent before the target was confirmed.
	early                    *rulePreparation
	omitsRule, hasPassedRule bool
	// omittedHostCount counts the pending hosts that waitForHosts has not returned.
	omittedHostCount int
	// blockedSince is the time at which the rule first found a blocking pair, or zero. It belongs to the rule's goroutine.
	blockedSince time.Time
	// lastSkipTime is that of the last evaluation that skipped a frontend, or else of the rule's start. It belongs to that goroutine too.
	lastSkipTime time.Time
}

func (w *versionWait) isWholeTenant() bool { return w.portHostIDs == nil }

// WaitForVersion implements NetworkService.
func (v *Waiter) WaitForVersion(
	ctx context.Context, request *fathomv1.WaitForVersionRequest,
) (*fathomv1.WaitForVersionResponse, error) {
	// A contained panic could leave the claims locked, which would block every wait, or half changed, which could end one early.
	defer containment.StopProcessOnPanic()
	timeout := time.Duration(request.GetTimeoutMs()) * time.Millisecond
	if timeout > input.MaxWaitTimeout {
		return nil, apierror.New(connect.CodeInvalidArgument, "timeout_ms %d: the limit is %d", request.GetTimeoutMs(),
			input.MaxWaitTimeout.Milliseconds())
	}
	if count := len(request.GetPorts()); count > input.MaxOperationsPerWrite {
		return nil, apierror.New(connect.CodeInvalidArgument, "ports: has %d elements, the limit is %d", count,
			input.MaxOperationsPerWrite)
	}
	deadline := time.Now().Add(timeout)
	early := v.prepareRuleEarly(ctx, request)
	wait, err := v.prepareWait(ctx, request)
	if err != nil {
		return nil, err
	}
	wait.early = early
	result, err := v.waitForServersAndHosts(ctx, wait, deadline, request.GetWaitForUnreachableHosts())
	arePortsReachable := result.isInForce && !wait.isWholeTenant()
	if arePortsReachable {
		pendingGateways := result.pendingGateways
		result, err = v.waitForReleases(ctx, wait, deadline, request.GetWaitForUnreachableHosts())
		result.pendingGateways = pendingGateways
	}
	if err != nil {
		return nil, err
	}

	caller := access.GetCaller(ctx)
	response := &fathomv1.WaitForVersionResponse{
		InForce:             result.isInForce,
		PortsReachable:      arePortsReachable,
		PendingHosts:        access.ListHostNames(v.shards, caller, result.pending),
		PendingHostCount:    uint32(len(result.pending) + result.omittedHostCount),
		PendingGatewayCount: uint32(len(result.pendingGateways)),
	}
	if caller.IsOperator() {
		response.PendingGateways = result.pendingGateways
		response.UnconfirmedFenceHosts = access.ListHostNames(v.shards, caller, v.selectUnconfirmedFences(result.pending))
	}
	return response, nil
}

// waitResult says what a wait lacked when it ended.
type waitResult struct {
	isInForce bool
	// omittedHostCount counts the pending hosts that are not in pending.
	pending          fleet.HostSet
	omittedHostCount int
	pendingGateways  []string
}

// waitForServersAndHosts is the whole of a default wait. For named ports it leaves out waitForReleases.
func (v *Waiter) waitForServersAndHosts(ctx context.Context, wait *versionWait, deadline time.Time, waitsForUnreachable bool) (waitResult, error) {
	maxIdleTime := reconnectTimeout
	if waitsForUnreachable {
		maxIdleTime = time.Until(deadline)
	}
	previousEpochHostIDs, err := v.waitForEpoch(ctx, wait, deadline, maxIdleTime)
	if err != nil {
		return waitResult{}, err
	}
	// An answer without in_force names every host that lacks the version, so the rule must not leave any out.
	wait.omitsRule = len(previousEpochHostIDs) > 0
	pendingIDs, isUnreachable, err := v.waitForRuleOrHosts(ctx, wait, deadline, waitsForUnreachable)
	if err != nil {
		return waitResult{}, err
	}
	pending := fleet.HostSet{}
	pending.Add(pendingIDs...)
	pending.Add(previousEpochHostIDs...)
	if isUnreachable && time.Until(deadline) > reconnectTimeout {
		deadline = time.Now().Add(reconnectTimeout)
	}
	gatewayContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	wasCutFromServers := v.isCutFromServers()
	if wasCutFromServers || wait.hasPassedRule {
		cancel()
	}
	shardIndex := model.ShardOfID(wait.tenantID)
	pendingGateways, gatewayErr := v.members.Hub.WaitForGateways(gatewayContext, shardIndex, wait.epoch, wait.index)
	if wait.hasPassedRule {
		gatewayErr = nil // The pending gateways are not listed, or have stopped, and so decide no packet.
	}
	if gatewayErr != nil && (wasCutFromServers || v.isCutFromServers()) {
		return waitResult{}, apierror.New(connect.CodeUnavailable, "no frontend answers this controller, nor does a gateway")
	}
	if err := v.waitForRepair(ctx, wait.tenantID, deadline); err != nil {
		return waitResult{}, err
	}
	if v.shards.Node.ShardStatus(shardIndex).Applied.Epoch != wait.epoch {
		// The retry finds out whether the new epoch discarded the version.
		return waitResult{}, apierror.New(connect.CodeUnavailable, "the cluster started a new epoch during the wait")
	}
	isInForce := gatewayErr == nil && len(pending)+wait.omittedHostCount == 0
	if isInForce && wait.isWholeTenant() {
		v.versionsInForce.addVersion(wait.versionTarget)
	}
	return waitResult{isInForce, pending, wait.omittedHostCount, pendingGateways}, nil
}

// prepareWait checks that the version exists, and finds its position and the hosts of the named ports.
func (v *Waiter) prepareWait(ctx context.Context, request *fathomv1.WaitForVersionRequest) (*versionWait, error) {
	wait := &versionWait{versionTarget: versionTarget{tenantID: request.GetTenantId(), version: request.GetVersion()}}
	var err error
	if wait.tenantID != 0 {
		err = access.ReadTenantByID(ctx, v.shards, wait.tenantID, func(state machine.TenantState) error {
			return wait.resolveTarget(state, request.GetPorts())
		})
	} else {
		resolve := func(state machine.TenantState, tenant *model.Tenant) error {
			wait.tenantID = tenant.ID()
			return wait.resolveTarget(state, request.GetPorts())
		}
		err = access.ReadTenant(ctx, v.shards, v.shards.WaitForShard, request.GetTenant(), resolve)
	}
	return wait, err
}

// resolveTarget sets the position of the version, and the hosts and releases of the named ports. It is the only use of their names.
func (w *versionWait) resolveTarget(state machine.TenantState, portNames []string) error {
	w.epoch = state.Position.Epoch
	w.isTenantOlderThanEpoch = model.CounterOfID(w.tenantID) < state.EpochCounter
	w.index = state.RecentVersions.FindIndex(w.tenantID, w.version, state.Position.Index)
	tenant := state.Catalog.Replica().Tenant(w.tenantID)
	switch {
	case w.version == 0:
		return apierror.New(connect.CodeInvalidArgument, "version 0: versions start at 1")
	case tenant == nil && w.isTenantOlderThanEpoch && w.version < w.epoch:
		// An epoch raises the versions to its own number. Whether the tenant of an earlier version
		// was deleted or discarded is unknown.
		return access.NewTenantIDError(w.tenantID)
	case tenant == nil && state.IsTenantDeleted(w.tenantID) && len(portNames) == 0:
		w.index = state.RecentVersions.FindIndex(w.tenantID, math.MaxUint64, state.Position.Index)
		return nil
	case tenant == nil:
		return access.NewTenantIDError(w.tenantID)
	case state.Catalog.IsVersionDiscarded(w.tenantID, w.version):
		return apierror.New(connect.CodeFailedPrecondition, "version %d: discarded by a restore or recovery", w.version)
	case w.version > tenant.Version():
		return apierror.New(connect.CodeOutOfRange, "version %d: the tenant is at version %d", w.version, tenant.Version())
	}
	w.portCount = tenant.PortCount()
	w.isIndexExact = w.version == tenant.Version() ||
		state.RecentVersions.FindIndex(w.tenantID, w.version+1, state.Position.Index) > w.index
	if len(portNames) == 0 {
		return nil
	}
	w.portHostIDs = fleet.HostSet{}
	var portIDs []uint64
	for _, name := range portNames {
		port, err := state.Catalog.GetPort(state.Catalog.TenantName(w.tenantID), name)
		if err != nil {
			return err
		}
		w.portHostIDs.Add(port.GetHostId())
		portIDs = append(portIDs, port.GetId())
	}
	w.releases = state.Catalog.FindReleases(tenant, portIDs)
	return nil
}

// listAwaitedHosts returns the hosts of the named ports, or else those that hold the tenant or may not have left it yet.
func (v *Waiter) listAwaitedHosts(wait *versionWait) []uint64 {
	hostIDs := slices.Collect(maps.Keys(wait.portHostIDs))
	if wait.isWholeTenant() {
		hostIDs = v.listTenantHosts(wait.tenantID)
		// Departures are read last, so that a port which leaves meanwhile is in one of the two lists.
		tenants := v.shards.Tenants[model.ShardOfID(wait.tenantID)]
		departedIDs := tenants.Departures.ListHosts(wait.tenantID)
		hostIDs = append(hostIDs, v.removeStoppedHosts(wait.tenantID, departedIDs)...)
	}
	return slices.DeleteFunc(hostIDs, func(hostID uint64) bool { return hostID == 0 })
}

// listTenantHosts returns the hosts with a port of the tenant.
func (v *Waiter) listTenantHosts(tenantID uint64) (hostIDs []uint64) {
	v.shards.ReadShardOfID(tenantID, func(state machine.TenantState) {
		if tenant := state.Catalog.Replica().Tenant(tenantID); tenant != nil {
			hostIDs = state.Catalog.ListHostIDs(tenant)
		}
	})
	return hostIDs
}

// removeStoppedHosts removes from hostIDs, in place, those that have stopped and have no port of the tenant.
func (v *Waiter) removeStoppedHosts(tenantID uint64, hostIDs []uint64) []uint64 {
	getBoundHosts := sync.OnceValue(func() fleet.HostSet {
		bound := fleet.HostSet{}
		bound.Add(v.listTenantHosts(tenantID)...)
		return bound
	})
	stopped := fleet.HostSet{}
	for _, hostID := range v.selectRetiredHosts(hostIDs) {
		if v.hasHostStopped(hostID) && !getBoundHosts().Contains(hostID) {
			stopped.Add(hostID)
		}
	}
	return slices.DeleteFunc(hostIDs, stopped.Contains)
}

// selectRetiredHosts returns those of hostIDs that are fenced or deleted. It takes the lock of shard 0 once for each batch.
func (v *Waiter) selectRetiredHosts(hostIDs []uint64) (retiredIDs []uint64) {
	for batch := range slices.Chunk(hostIDs, claimBatchSize) {
		v.shards.System.Read(func(state machine.SystemState) {
			registry := state.Registry.Replica()
			for _, hostID := range batch {
				if registry.IsFenced(hostID) || registry.IsDeleted(hostID) {
					retiredIDs = append(retiredIDs, hostID)
				}
			}
		})
	}
	return retiredIDs
}

// waitForRuleOrHosts is waitForHosts, but a whole tenant has no pending host once the rule has passed.
func (v *Waiter) waitForRuleOrHosts(
	ctx context.Context, wait *versionWait, deadline time.Time, waitsForUnreachable bool,
) (pendingIDs []uint64, isUnreachable bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var rulePassed <-chan struct{}
	if wait.isWholeTenant() {
		rulePassed = v.startRule(ctx, wait)
	}
	if rulePassed != nil {
		delay := smallWatchDelay // Even a wait without a timeout gives the rule this long.
		if wait.portCount > maxNamedHostCount {
			delay = max(delay, min(largeWatchDelay+time.Duration(wait.portCount)*watchDelayPerPort, time.Until(deadline)))
		}
		select {
		case <-rulePassed:
			wait.hasPassedRule = true
			return nil, false, nil
		case <-ctx.Done():
			return nil, false, ctx.Err()
		case <-time.After(delay):
		}
	}
	return v.waitForHosts(ctx, wait, deadline, waitsForUnreachable, rulePassed)
}

// waitForHosts returns the hosts that lack a claim at deadline, or none once rulePassed, which may be nil, is closed. Unless
// waitsForUnreachable is set, it returns as soon as all of them are unreachable. A controller that is cut from the
// frontends gives up, so that the client asks another.
func (v *Waiter) waitForHosts(
	ctx context.Context, wait *versionWait, deadline time.Time, waitsForUnreachable bool, rulePassed <-chan struct{},
) (pendingIDs []uint64, isUnreachable bool, err error) {
	watch, leave := v.joinWatch(wait)
	defer leave()
	// Only claims settle all departures. A host that passes by the rule may keep a removed port.
	logDepartures := func() {
		switch {
		case !wait.isWholeTenant() || !wait.isIndexExact:
		case watch.isBatch:
			v.logTenantDepartures(ctx, wait.versionTarget)
		default:
			watch.loggingOnce.Do(func() { v.logTenantDepartures(ctx, wait.versionTarget) })
		}
	}
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	// The answer must use the value that ended the loop, or a frontend's return would make it a timeout before deadline.
	hasFrontend := v.members.Hub.HasResponsiveMember(auth.RoleFrontend)
	for time.Now().Before(deadline) && !isUnreachable && hasFrontend {
		timer.Reset(min(time.Until(deadline), reconnectTimeout/4))
		select {
		case <-watch.confirmed:
			logDepartures()
			return nil, false, nil
		case <-rulePassed:
			wait.hasPassedRule = true
			return nil, false, nil
		case <-ctx.Done():
			return nil, false, ctx.Err()
		case <-timer.C:
		}
		isUnreachable = watch.getUnreachableTime() >= reconnectTimeout && !waitsForUnreachable
		hasFrontend = v.members.Hub.HasResponsiveMember(auth.RoleFrontend)
	}
	pendingIDs = watch.listFinalPending(ctx)
	select {
	case <-rulePassed:
		wait.hasPassedRule = true
		return nil, false, nil
	default:
	}
	if watch.isBatch {
		pendingIDs, wait.omittedHostCount = v.claims.selectOwnPending(pendingIDs, wait.versionTarget)
	}
	if len(pendingIDs)+wait.omittedHostCount == 0 {
		logDepartures()
	} else if !hasFrontend {
		err = apierror.New(connect.CodeUnavailable, "no frontend answers this controller, so it knows no host's version")
	}
	return pendingIDs, isUnreachable, err
}

// isCutFromServers reports whether no frontend or gateway answers. Another controller may then know more of the gateways.
func (v *Waiter) isCutFromServers() bool {
	return !v.members.Hub.HasResponsiveMember(auth.RoleFrontend) && !v.members.Hub.HasResponsiveMember(auth.RoleGateway)
}
