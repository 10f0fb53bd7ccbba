package server

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
)

const (
	departurePruneInterval = time.Second
	// These are multiples of departurePruneInterval.
	followerDelayRoundCount = 2
	claimPruneRoundCount    = 10
	// maxUnloggedHostCount bounds departurePruner.unlogged while an old departure stays unsettled.
	maxUnloggedHostCount = 1 << 16
	// tenantLoggingTimeout bounds the delay that logTenantDepartures adds to a wait.
	tenantLoggingTimeout = 250 * time.Millisecond
)

// settlementCheck reports whether a host has saved the changes of its ports up to a position.
type settlementCheck func(hostID uint64, shard int, epoch, index uint64) bool

// newSettlementCheck first asks the frontends that publish no claims.
func (v *versionWaiter) newSettlementCheck(ctx context.Context) settlementCheck {
	request := &queryv1.Request{Query: &queryv1.Request_SettledHosts{SettledHosts: &queryv1.SettledHostsRequest{}}}
	answered := map[uint64]*queryv1.Claim{}
	for answer := range v.members.queryListedMembers(ctx, v.listFrontendsWithoutClaims(), request) {
		settled := answer.response.GetSettledHosts()
		claim := &queryv1.Claim{Epoch: settled.GetEpoch(), Indexes: settled.GetIndexes()}
		for _, hostID := range settled.GetHostIds() {
			answered[hostID] = claim
		}
	}
	return func(hostID uint64, shard int, epoch, index uint64) bool {
		return hasReached(answered[hostID], shard, epoch, index) ||
			v.claims.hasClaim(hostID, func(claim hostClaim) bool { return hasReached(claim.getClaim(), shard, epoch, index) })
	}
}

// pruneDepartures forgets the departures that their host has saved or whose host has stopped, and the claims of deleted
// hosts, until ctx ends. It also tracks which hosts have never connected, and so need not confirm a departure.
func (v *versionWaiter) pruneDepartures(ctx context.Context) {
	var tracker sync.WaitGroup
	defer tracker.Wait()
	tracker.Go(func() { v.claims.trackObservedHosts(ctx, v.shards.readNextHostCounter) })
	var pruners []*departurePruner
	for _, tenants := range v.shards.tenantShards[1:] {
		pruners = append(pruners, v.openPruner(v.shards.dataDirectory, tenants))
	}
	hasDepartures := func(pruner *departurePruner) bool {
		return pruner.tenants.Departures.Len() > 0 || pruner.unlogged != nil
	}
	for round := 1; notify.Sleep(ctx, departurePruneInterval) == nil; round++ {
		if round%claimPruneRoundCount == 0 {
			v.claims.removeHosts(v.shards.isHostDeleted)
		}
		if !slices.ContainsFunc(pruners, hasDepartures) {
			continue
		}
		isSettled := v.newSettlementCheck(ctx)
		var running sync.WaitGroup
		for _, pruner := range pruners {
			running.Go(func() { pruner.pruneShard(ctx, isSettled) })
		}
		running.Wait()
	}
}

func (s *Shards) isHostDeleted(hostID uint64) (isDeleted bool) {
	s.system.Read(func(state machine.SystemState) { isDeleted = state.Registry.Replica().IsDeleted(hostID) })
	return isDeleted
}

// departurePruner removes the settled departures of one shard.
type departurePruner struct {
	waiter  *versionWaiter
	tenants *tenantShard
	// firstIndex has been that of the first settled departure for unchangedRoundCount rounds.
	firstIndex          uint64
	unchangedRoundCount int
	// unlogged is what was removed without the log, before feature version 4, or nil.
	unlogged *commandv1.SettledDepartures
	// path is the file of unlogged, or empty for none. isFileOutdated is true until that has been written.
	path           string
	isFileOutdated bool
}

// pruneShard goes through the log, because a replay restores the departures, and the claims do not outlive the frontends.
// A follower proposes only what the leader does not, since that may lack a claim.
func (p *departurePruner) pruneShard(ctx context.Context, hasSaved settlementCheck) {
	shards, departures := p.waiter.shards, &p.tenants.Departures
	status := shards.node.ShardStatus(p.tenants.index)
	isSettled := func(hostID, index uint64) bool {
		return hasSaved(hostID, p.tenants.index, status.Applied.Epoch, index) || p.waiter.hasHostStopped(hostID)
	}
	defer p.saveUnlogged()
	p.finishReplay(ctx)
	canLog := shards.system.GetFeatureVersion() >= feature.Version4
	if canLog && p.unlogged != nil && p.proposeSettled(ctx, p.unlogged) == nil {
		p.unlogged, p.isFileOutdated = nil, true
	}
	settled, firstIndex := departures.ListSettled(status.Applied.Epoch, isSettled)
	if p.unchangedRoundCount++; firstIndex != p.firstIndex {
		p.firstIndex, p.unchangedRoundCount = firstIndex, 0
	}
	switch {
	case settled == nil:
		departures.Prune(func(_, _ uint64) bool { return false }) // It removes the repeated ones.
	case !canLog:
		departures.RemoveSettled(settled.Epoch, settled)
		p.addUnlogged(settled)
	case status.IsLeader || p.unchangedRoundCount >= followerDelayRoundCount:
		_ = p.proposeSettled(ctx, settled) // The next round repeats a proposal that fails.
	}
}

func (p *departurePruner) addUnlogged(settled *commandv1.SettledDepartures) {
	p.isFileOutdated = true
	unlogged := p.unlogged
	if unlogged == nil || unlogged.Epoch != settled.Epoch {
		p.unlogged = settled
		return
	}
	if settled.EndIndex > unlogged.EndIndex {
		unlogged.EndIndex = settled.EndIndex
		maps.DeleteFunc(unlogged.HostIndexes, func(_, index uint64) bool { return index < settled.EndIndex })
	}
	if len(unlogged.HostIndexes) < maxUnloggedHostCount {
		maps.Copy(unlogged.HostIndexes, settled.HostIndexes)
	}
}

func (p *departurePruner) proposeSettled(ctx context.Context, settled *commandv1.SettledDepartures) error {
	ctx, cancel := context.WithTimeout(ctx, departurePruneInterval)
	defer cancel()
	return p.waiter.shards.proposeSettled(ctx, p.tenants.index, settled)
}

func (s *Shards) proposeSettled(ctx context.Context, shardIndex int, settled *commandv1.SettledDepartures) error {
	command := &commandv1.TenantCommand{FeatureVersion: uint32(s.system.GetFeatureVersion()), SettledDepartures: settled}
	_, err := s.propose(ctx, shardIndex, mustMarshal(command))
	return err
}

// logTenantDepartures is called before a wait says that target is in force on all hosts, since its caller may then shut
// down a drained one. A failure leaves the departures to pruneDepartures.
func (v *versionWaiter) logTenantDepartures(ctx context.Context, target versionTarget) {
	tenants := v.shards.tenantShards[model.ShardOfID(target.tenantID)]
	if v.shards.system.GetFeatureVersion() < feature.Version4 || !tenants.Departures.HasTenant(target.tenantID, target.index) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, tenantLoggingTimeout)
	defer cancel()
	settled := &commandv1.SettledDepartures{Epoch: target.epoch, TenantId: target.tenantID, TenantIndex: target.index}
	_ = v.shards.proposeSettled(ctx, tenants.index, settled)
}
