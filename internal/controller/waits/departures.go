package waits

import (
	"context"
	"sync"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/model"
)

const (
	departurePruneInterval = time.Second
	// These are multiples of departurePruneInterval.
	followerDelayIterationCount = 2
	claimPruneIterationCount    = 10
	// tenantLoggingTimeout bounds the delay that logTenantDepartures adds to a wait.
	tenantLoggingTimeout = 250 * time.Millisecond
)

// settlementCheck reports whether a host has saved the changes of its ports up to a position.
type settlementCheck func(hostID uint64, shard int, epoch, index uint64) bool

// pruneDepartures forgets the departures that their host has saved or whose host has stopped, and the claims of deleted
// hosts, until ctx ends. It also tracks which hosts have never connected, and so need not confirm a departure.
func (v *Waiter) pruneDepartures(ctx context.Context) {
	var tracker sync.WaitGroup
	defer tracker.Wait()
	tracker.Go(func() { v.claims.trackObservedHosts(ctx, v.readNextHostCounter) })
	var pruners []*departurePruner
	for _, tenants := range v.shards.Tenants[1:] {
		pruners = append(pruners, &departurePruner{waiter: v, tenants: tenants})
	}
	for iteration := 1; notify.Sleep(ctx, departurePruneInterval) == nil; iteration++ {
		if iteration%claimPruneIterationCount == 0 {
			v.claims.removeHosts(v.shards.System.IsHostDeleted)
			v.claims.Clearances.RemoveHosts(v.shards.System.IsHostDeleted)
		}
		var running sync.WaitGroup
		for _, pruner := range pruners {
			if pruner.tenants.Departures.Len() > 0 {
				running.Go(func() { pruner.pruneShard(ctx, v.claims.hasSaved) })
			}
		}
		running.Wait()
	}
}

// departurePruner removes the settled departures of one shard.
type departurePruner struct {
	waiter  *Waiter
	tenants *shards.TenantShard
	// firstIndex has been that of the first settled departure for unchangedIterationCount iterations.
	firstIndex              uint64
	unchangedIterationCount int
}

// pruneShard goes through the log, because a replay restores the departures, and the claims do not outlive the frontends.
// A follower proposes only what the leader does not, since that may lack a claim.
func (p *departurePruner) pruneShard(ctx context.Context, hasSaved settlementCheck) {
	departures := &p.tenants.Departures
	status := p.waiter.shards.Node.ShardStatus(p.tenants.Index)
	isSettled := func(hostID, index uint64) bool {
		return hasSaved(hostID, p.tenants.Index, status.Applied.Epoch, index) || p.waiter.hasHostStopped(hostID)
	}
	settled, firstIndex := departures.ListSettled(status.Applied.Epoch, isSettled)
	if p.unchangedIterationCount++; firstIndex != p.firstIndex {
		p.firstIndex, p.unchangedIterationCount = firstIndex, 0
	}
	switch {
	case settled == nil:
		departures.Prune(func(_, _ uint64) bool { return false }) // It removes the repeated ones.
	case status.IsLeader || p.unchangedIterationCount >= followerDelayIterationCount:
		ctx, cancel := context.WithTimeout(ctx, departurePruneInterval)
		defer cancel()
		_ = p.waiter.proposeSettled(ctx, p.tenants.Index, settled) // The next iteration repeats a proposal that fails.
	}
}

func (v *Waiter) proposeSettled(ctx context.Context, shardIndex int, settled *commandv1.SettledDepartures) error {
	version, err := v.shards.GetFeatureVersion()
	if err != nil {
		return err
	}
	command := &commandv1.TenantCommand{FeatureVersion: uint32(version), SettledDepartures: settled}
	_, err = v.shards.Propose(ctx, shardIndex, apicall.MustMarshal(command))
	return err
}

// logTenantDepartures is called before a wait says that all hosts have reported target, since its caller may then shut
// down a drained one. A failure leaves the departures to pruneDepartures.
func (v *Waiter) logTenantDepartures(ctx context.Context, target versionTarget) {
	tenants := v.shards.Tenants[model.ShardOfID(target.tenantID)]
	if !tenants.Departures.HasTenant(target.tenantID, target.index) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, tenantLoggingTimeout)
	defer cancel()
	settled := &commandv1.SettledDepartures{Epoch: target.epoch, TenantId: target.tenantID, TenantIndex: target.index}
	_ = v.proposeSettled(ctx, tenants.Index, settled)
}
