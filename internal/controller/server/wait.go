package server

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/network/auth"
)

const (
	// reconnectTimeout is how long a host may be without a session before it counts as unreachable.
	reconnectTimeout = 2 * time.Second
	// maxRoundTimeout bounds one query to the frontends, between which hosts may change frontends.
	maxRoundTimeout  = 500 * time.Millisecond
	minRoundInterval = 50 * time.Millisecond
	// maxNamedHostCount bounds the hosts that one round of a whole tenant's wait names, because every frontend gets them.
	maxNamedHostCount = 256
	// lateAnswerTimeout is how long the first round continues after all known hosts have confirmed. It exceeds
	// the usual delay of the slowest frontend, because giving up costs another query of all.
	lateAnswerTimeout = 150 * time.Millisecond

	// A wait names its tenant's departures to every frontend, so more than maxLazyDepartureCount are pruned sooner.
	minDeparturePruneInterval = time.Second
	maxDeparturePruneInterval = 5 * time.Second
	maxLazyDepartureCount     = 4096
)

// versionWaiter finds out when a tenant version is in force.
type versionWaiter struct {
	shards  *Shards
	members *memberQuerier
}

// versionWait is one WaitForVersion call.
type versionWait struct {
	tenantID, version uint64
	// position is at or after the entry that made the version.
	position raftnode.Position
	// isWholeTenant adds the hosts that only frontends know to hold the tenant.
	isWholeTenant bool
	pending       hostSet
	// portHostIDs lists the hosts of a whole tenant's ports. The first round adds those to pending that do not confirm.
	portHostIDs []uint64
	// hasFrontendAnswered is false while pending says nothing about the hosts.
	hasFrontendAnswered bool
}

// WaitForVersion implements NetworkService.
func (v *versionWaiter) WaitForVersion(
	ctx context.Context, request *fathomv1.WaitForVersionRequest,
) (*fathomv1.WaitForVersionResponse, error) {
	timeout := time.Duration(request.GetTimeoutMs()) * time.Millisecond
	if timeout > input.MaxWaitTimeout {
		return nil, newError(connect.CodeInvalidArgument, "timeout_ms %d: the limit is %d", request.GetTimeoutMs(),
			input.MaxWaitTimeout.Milliseconds())
	}
	if count := len(request.GetPorts()); count > input.MaxOperationsPerWrite {
		return nil, newError(connect.CodeInvalidArgument, "ports: has %d elements, the limit is %d", count,
			input.MaxOperationsPerWrite)
	}
	deadline := time.Now().Add(timeout)
	wait, err := v.prepareWait(ctx, request)
	if err != nil {
		return nil, err
	}
	maxIdleTime := reconnectTimeout
	if request.GetWaitForUnreachableHosts() {
		maxIdleTime = timeout
	}
	previousEpochHostIDs, err := v.waitForEpoch(ctx, wait, deadline, maxIdleTime)
	if err != nil {
		return nil, err
	}
	isUnreachable := v.waitForHosts(ctx, wait, deadline, request.GetWaitForUnreachableHosts())
	if len(wait.pending) > 0 && !wait.hasFrontendAnswered {
		return nil, newError(connect.CodeUnavailable,
			"no frontend answers this controller, so it knows no host's version")
	}
	wait.pending.add(previousEpochHostIDs...)
	if isUnreachable && time.Until(deadline) > reconnectTimeout {
		deadline = time.Now().Add(reconnectTimeout)
	}
	gatewayContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	shardIndex := model.ShardOfID(wait.tenantID)
	pendingGateways, gatewayErr := v.members.hub.WaitForGateways(gatewayContext, shardIndex, wait.position.Epoch,
		wait.position.Index)
	if v.shards.node.ShardStatus(shardIndex).Applied.Epoch != wait.position.Epoch {
		// The retry finds out whether the new epoch discarded the version.
		return nil, newError(connect.CodeUnavailable, "the cluster started a new epoch during the wait")
	}

	caller := getCaller(ctx)
	response := &fathomv1.WaitForVersionResponse{
		InForce:             gatewayErr == nil && len(wait.pending) == 0,
		PendingHosts:        v.shards.listHostNames(caller, wait.pending),
		PendingHostCount:    uint32(len(wait.pending)),
		PendingGatewayCount: uint32(len(pendingGateways)),
	}
	if caller.isOperator() {
		response.PendingGateways = pendingGateways
	}
	return response, nil
}

// prepareWait checks that the version exists, and lists the hosts that must confirm it.
func (v *versionWaiter) prepareWait(ctx context.Context, request *fathomv1.WaitForVersionRequest) (*versionWait, error) {
	wait := &versionWait{
		tenantID:      request.GetTenantId(),
		version:       request.GetVersion(),
		isWholeTenant: len(request.GetPorts()) == 0,
		pending:       hostSet{},
	}
	var err error
	if wait.tenantID != 0 {
		err = v.shards.readTenantByID(ctx, wait.tenantID, func(state machine.TenantState) error {
			return wait.addCurrentHosts(state, request.GetPorts())
		})
	} else {
		addHosts := func(state machine.TenantState, tenant *model.Tenant) error {
			wait.tenantID = tenant.ID()
			return wait.addCurrentHosts(state, request.GetPorts())
		}
		err = v.shards.readTenant(ctx, v.shards.waitForShard, request.GetTenant(), addHosts)
	}
	if err == nil && wait.isWholeTenant {
		wait.pending.add(v.shards.tenantShards[model.ShardOfID(wait.tenantID)].Departures.ListHosts(wait.tenantID)...)
	}
	wait.pending.remove(0)
	return wait, err
}

// readTenantByID calls read with the current state of the tenant's shard, if the caller may see the tenant.
// The tenant need not exist.
func (s *Shards) readTenantByID(ctx context.Context, tenantID uint64, read func(machine.TenantState) error) error {
	if !getCaller(ctx).reachesTenant(tenantID) {
		return machine.NewTenantDeniedError(formatName("", tenantID))
	}
	shardIndex := model.ShardOfID(tenantID)
	if shardIndex == model.SystemShard || shardIndex >= len(s.tenantShards) {
		return newTenantIDError(tenantID)
	}
	err := s.waitForShard(ctx, shardIndex)
	if err == nil {
		s.tenantShards[shardIndex].Read(func(state machine.TenantState) { err = read(state) })
	}
	return err
}

func newTenantIDError(tenantID uint64) error {
	return newError(connect.CodeNotFound, "tenant_id %d: no such tenant", tenantID)
}

// addCurrentHosts adds the hosts of the named ports, or of all the tenant's ports.
func (w *versionWait) addCurrentHosts(state machine.TenantState, portNames []string) error {
	w.position = state.Position
	tenant := state.Catalog.Replica().Tenant(w.tenantID)
	switch {
	case w.version == 0:
		return newError(connect.CodeInvalidArgument, "version 0: versions start at 1")
	case tenant == nil && state.Catalog.Replica().IsDeleted(w.tenantID) && w.isWholeTenant:
		return nil
	case tenant == nil:
		return newTenantIDError(w.tenantID)
	case state.Catalog.IsVersionDiscarded(w.tenantID, w.version):
		return newError(connect.CodeFailedPrecondition, "version %d: discarded by a restore or recovery", w.version)
	case w.version > tenant.Version():
		return newError(connect.CodeOutOfRange, "version %d: the tenant is at version %d", w.version, tenant.Version())
	}
	for _, name := range portNames {
		port, err := state.Catalog.GetPort(state.Catalog.TenantName(w.tenantID), name)
		if err != nil {
			return err
		}
		w.pending.add(port.GetHostId())
	}
	if w.isWholeTenant {
		w.portHostIDs = state.Catalog.ListHostIDs(tenant)
	}
	return nil
}

// waitForHosts queries the frontends until no host is pending or deadline has passed.
// Unless waitsForUnreachable is set, it returns true once only unreachable hosts are pending.
func (v *versionWaiter) waitForHosts(
	ctx context.Context, wait *versionWait, deadline time.Time, waitsForUnreachable bool,
) (isUnreachable bool) {
	if wait.isWholeTenant {
		v.addFrontendHosts(ctx, wait, computeRoundTimeout(deadline))
	}
	lastProgress := time.Now()
	for len(wait.pending) > 0 {
		roundStart := time.Now()
		wait.hasFrontendAnswered = false
		if v.runWaitRound(ctx, wait, computeRoundTimeout(deadline)) {
			lastProgress = time.Now()
		}
		// A controller that is cut from the frontends gives up at once, so that the client asks another.
		if len(wait.pending) == 0 || !wait.hasFrontendAnswered || !time.Now().Before(deadline) {
			break
		}
		if !waitsForUnreachable && time.Since(lastProgress) > reconnectTimeout {
			return true
		}
		if notify.Sleep(ctx, min(minRoundInterval-time.Since(roundStart), time.Until(deadline))) != nil {
			break
		}
	}
	return false
}

func computeRoundTimeout(deadline time.Time) time.Duration {
	return min(max(time.Until(deadline), 0), maxRoundTimeout)
}

// addFrontendHosts is the first round for a whole tenant, and usually the only one. It names no host: each frontend
// answers when its hosts of the tenant have reported. The hosts that remain are then in wait.pending.
func (v *versionWaiter) addFrontendHosts(ctx context.Context, wait *versionWait, timeout time.Duration) {
	// This list shrinks from its end, so checking for completion after every answer takes linear time in all.
	required := slices.AppendSeq(wait.portHostIDs, maps.Keys(wait.pending))
	confirmed := make(hostSet, len(required))
	confirmed.add(0)
	isConfirmed := func(hostID uint64) bool {
		_, found := confirmed[hostID]
		return found
	}
	addAnswer := func(answer queryAnswer) {
		progress := answer.response.GetWait()
		wait.hasFrontendAnswered = wait.hasFrontendAnswered || progress != nil
		confirmed.add(progress.GetConfirmedHostIds()...)
		required = append(required, progress.GetPendingHostIds()...)
		for len(required) > 0 && isConfirmed(required[len(required)-1]) {
			required = required[:len(required)-1]
		}
	}

	// A frontend that lags, or has a session that its host has abandoned, would answer only at the timeout.
	roundContext, cancelRound := context.WithCancel(ctx)
	defer cancelRound()
	scheduleCancellation := sync.OnceFunc(func() { time.AfterFunc(lateAnswerTimeout, cancelRound) })
	for answer := range v.members.queryMembers(roundContext, auth.RoleFrontend, newWaitQuery(wait, nil, timeout)) {
		addAnswer(answer)
		if len(required) == 0 {
			scheduleCancellation()
		}
	}
	if roundContext.Err() != nil {
		for answer := range v.members.queryMembers(ctx, auth.RoleFrontend, newWaitQuery(wait, nil, 0)) {
			addAnswer(answer)
		}
	}

	clear(wait.pending)
	wait.pending.add(slices.DeleteFunc(required, isConfirmed)...)
	v.shards.system.Read(func(state machine.SystemState) {
		registry := state.Registry.Replica()
		maps.DeleteFunc(wait.pending, func(hostID uint64, _ struct{}) bool { return registry.IsDeleted(hostID) })
	})
}

// runWaitRound removes confirmed hosts from wait.pending. It reports whether a pending host had a session.
func (v *versionWaiter) runWaitRound(ctx context.Context, wait *versionWait, timeout time.Duration) (hasSession bool) {
	// queryHosts asks about the hosts that hold the tenant if hostIDs is nil.
	queryHosts := func(hostIDs []uint64, timeout time.Duration) {
		for answer := range v.members.queryMembers(ctx, auth.RoleFrontend, newWaitQuery(wait, hostIDs, timeout)) {
			progress := answer.response.GetWait()
			wait.hasFrontendAnswered = wait.hasFrontendAnswered || progress != nil
			previousCount := len(wait.pending)
			wait.pending.remove(progress.GetConfirmedHostIds()...)
			hasSession = hasSession || len(wait.pending) < previousCount ||
				hostIDs != nil && len(progress.GetPendingHostIds()) > 0
			if len(wait.pending) == 0 {
				return
			}
		}
	}
	if !wait.isWholeTenant || len(wait.pending) <= maxNamedHostCount {
		queryHosts(slices.Collect(maps.Keys(wait.pending)), timeout)
		return hasSession
	}
	queryHosts(nil, timeout)
	// A host that has lost the tenant's last port confirms only by name. Naming stops at a sample with a late host.
	for remainingCount := len(wait.pending); remainingCount > 0; {
		var hostIDs []uint64
		for hostID := range wait.pending {
			if hostIDs = append(hostIDs, hostID); len(hostIDs) == maxNamedHostCount {
				break
			}
		}
		queryHosts(hostIDs, 0)
		if remainingCount -= len(hostIDs); len(wait.pending) > remainingCount {
			break
		}
	}
	return hasSession
}

func newWaitQuery(wait *versionWait, hostIDs []uint64, timeout time.Duration) *queryv1.Request {
	return &queryv1.Request{Query: &queryv1.Request_Wait{Wait: &queryv1.WaitRequest{
		TenantId: wait.tenantID, Version: wait.version, HostIds: hostIDs, TimeoutMs: uint32(timeout.Milliseconds()),
	}}}
}

// pruneDepartures forgets the departures that their host has acknowledged, and
// those of fenced and deleted hosts, until ctx ends.
func (v *versionWaiter) pruneDepartures(ctx context.Context) {
	request := &queryv1.Request{Query: &queryv1.Request_SettledHosts{SettledHosts: &queryv1.SettledHostsRequest{}}}
	lastPruneTime := time.Now()
	for notify.Sleep(ctx, minDeparturePruneInterval) == nil {
		toleratedCount := maxLazyDepartureCount
		if time.Since(lastPruneTime) >= maxDeparturePruneInterval {
			toleratedCount = 0
		}
		hasDepartures := func(tenants *tenantShard) bool { return tenants.Departures.Len() > toleratedCount }
		if !slices.ContainsFunc(v.shards.tenantShards[1:], hasDepartures) {
			continue
		}
		lastPruneTime = time.Now()
		answerByHost := map[uint64]*queryv1.SettledHostsResponse{}
		for answer := range v.members.queryMembers(ctx, auth.RoleFrontend, request) {
			if settled := answer.response.GetSettledHosts(); len(settled.GetIndexes()) == len(v.shards.tenantShards) {
				for _, hostID := range settled.GetHostIds() {
					answerByHost[hostID] = settled
				}
			}
		}
		for _, tenants := range v.shards.tenantShards[1:] {
			epoch := v.shards.node.ShardStatus(tenants.index).Applied.Epoch
			tenants.Departures.Prune(func(hostID, index uint64) bool {
				if settled := answerByHost[hostID]; settled != nil {
					return settled.GetEpoch() == epoch && settled.GetIndexes()[tenants.index] >= index
				}
				return v.shards.isHostRetired(hostID)
			})
		}
	}
}
