package waits

// A wait for ports also needs the releases that catalog.Shard.FindReleases returns. Each is settled by the report of its host,
// or else by the default wait for its version.

import (
	"context"
	"sync"
	"time"

	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/fleet"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/shards"
)

func makeReleaseTarget(release catalog.AddressRelease, epoch uint64) versionTarget {
	return versionTarget{tenantID: release.TenantID, version: release.Version, epoch: epoch, index: release.Index}
}

// hasConfirmed reports whether a host delivers no packet by a version before target.
func (v *Waiter) hasConfirmed(hostID uint64, target versionTarget) bool {
	return hostID != catalog.AnyHostID &&
		(v.claims.hasClaim(hostID, func(claim hostClaim) bool { return claim.confirmsTarget(target) }) || v.hasHostStopped(hostID))
}

// findPendingReleases returns the hosts, possibly with catalog.AnyHostID, that have not settled a release of wait, and the
// highest version that one of them needs. The hosts of the wait's own ports must have reported its version.
func (v *Waiter) findPendingReleases(wait *versionWait) (pending fleet.HostSet, highest versionTarget) {
	pending = fleet.HostSet{}
	for _, release := range wait.releases {
		target := wait.versionTarget
		if release.Version < target.version {
			target = makeReleaseTarget(release, wait.epoch)
		}
		if release.HostID != catalog.AnyHostID && wait.portHostIDs.Contains(release.HostID) || v.hasConfirmed(release.HostID, target) {
			continue
		}
		if pending.Add(release.HostID); target.version > highest.version {
			highest = target
		}
	}
	return pending, highest
}

// waitForReleases completes a wait for ports whose own hosts and gateways have its version.
func (v *Waiter) waitForReleases(ctx context.Context, wait *versionWait, deadline time.Time, waitsForUnreachable bool) (waitResult, error) {
	// Any host of a previous epoch may hold a discarded receiver.
	if _, hostIDs := v.shards.System.ListPreviousEpochHosts(); wait.isTenantOlderThanEpoch && len(hostIDs) > 0 {
		wait.releases = append(wait.releases, catalog.NewTenantRelease(wait.tenantID, wait.version, wait.index))
	}
	for ctx.Err() == nil {
		pending, target := v.findPendingReleases(wait)
		if len(pending) == 0 {
			return waitResult{isInForce: true}, nil
		}
		tenantContext, cancel := v.watchReleases(ctx, wait, target)
		tenantWait := &versionWait{versionTarget: target, isTenantOlderThanEpoch: wait.isTenantOlderThanEpoch, portCount: wait.portCount}
		result, err := v.waitForServersAndHosts(tenantContext, tenantWait, deadline, waitsForUnreachable)
		wasCanceled := tenantContext.Err() != nil
		cancel()
		if result.isInForce {
			return result, nil
		}
		if pending, highest := v.findPendingReleases(wait); highest == target && !wasCanceled {
			if !pending.Contains(catalog.AnyHostID) {
				result.pending, result.omittedHostCount = pending, 0
			}
			return result, err
		}
	}
	return waitResult{}, ctx.Err()
}

// watchReleases returns a context that ends once reports have lowered the highest version that wait needs from target.
func (v *Waiter) watchReleases(ctx context.Context, wait *versionWait, target versionTarget) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		for notify.Sleep(ctx, pendingListLifetime) == nil {
			if _, highest := v.findPendingReleases(wait); highest != target {
				cancel()
			}
		}
	}()
	return ctx, cancel
}

// versionsInForce holds the highest version of each tenant that a default wait has found in force since the last call of
// takeVersions. It is safe for concurrent use.
type versionsInForce struct {
	mutex    sync.Mutex
	byTenant map[tenantKey]uint64
}

func (f *versionsInForce) addVersion(target versionTarget) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.byTenant == nil {
		f.byTenant = map[tenantKey]uint64{}
	}
	f.byTenant[target.getTenantKey()] = max(f.byTenant[target.getTenantKey()], target.version)
}

func (f *versionsInForce) takeVersions() map[tenantKey]uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	byTenant := f.byTenant
	f.byTenant = nil
	return byTenant
}

// pruneAddressReleases forgets the settled releases until ctx ends.
func (v *Waiter) pruneAddressReleases(ctx context.Context) {
	laggingHosts := map[tenantKey]laggingHostList{}
	for notify.Sleep(ctx, departurePruneInterval) == nil {
		previous := laggingHosts
		laggingHosts = map[tenantKey]laggingHostList{}
		inForce := v.versionsInForce.takeVersions()
		for _, tenants := range v.shards.Tenants[1:] {
			v.pruneShardReleases(tenants, inForce, previous, laggingHosts)
		}
	}
}

// laggingHostList has the hosts of a tenant that have not confirmed target. It spares the pruning of a release with
// catalog.AnyHostID a pass over all hosts of the tenant in each iteration.
type laggingHostList struct {
	target  versionTarget
	hostIDs []uint64
}

// pruneShardReleases continues the lists of previous, and adds the unfinished ones to next.
func (v *Waiter) pruneShardReleases(tenants *shards.TenantShard, inForce map[tenantKey]uint64, previous, next map[tenantKey]laggingHostList) {
	var releases []catalog.AddressRelease
	var epoch uint64
	tenants.Read(func(state machine.TenantState) {
		releases, epoch = state.Catalog.GetAddressReleases().Capture(), state.Position.Epoch
	})
	latestTargets := map[tenantKey]versionTarget{}
	for _, release := range releases {
		if target := makeReleaseTarget(release, epoch); release.HostID == catalog.AnyHostID && release.Version > inForce[target.getTenantKey()] {
			latestTargets[target.getTenantKey()] = target
		}
	}
	confirmedVersions := map[tenantKey]uint64{}
	for key, target := range latestTargets {
		list, isListed := previous[key]
		if !isListed {
			list = laggingHostList{target, v.listAwaitedHosts(&versionWait{versionTarget: target})}
		}
		list.hostIDs, _, _ = v.claims.listPending(list.hostIDs, list.target)
		if list.hostIDs = v.removeStoppedHosts(key.tenantID, list.hostIDs); len(list.hostIDs) == 0 {
			confirmedVersions[key] = list.target.version
		} else {
			next[key] = list
		}
	}
	tenants.PruneAddressReleases(func(release catalog.AddressRelease, epoch uint64) bool {
		target := makeReleaseTarget(release, epoch)
		key := target.getTenantKey()
		return release.Version <= max(inForce[key], confirmedVersions[key]) || v.hasConfirmed(release.HostID, target)
	})
}
