package waits

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/fleet"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model"
)

// formerOwners describes the hosts on which other ports had the addresses of a wait's named ports.
type formerOwners struct {
	// departedHostIDs has the hosts that such a port has left.
	departedHostIDs fleet.HostSet
	// updateTargets has the version at which a port that stayed on its host released an address, by host ID.
	updateTargets map[uint64]versionTarget
}

func findFormerOwners(state machine.TenantState, target versionTarget, portNames []string) formerOwners {
	portIDs := map[netip.Addr]uint64{}
	for _, name := range portNames {
		port, _ := state.Catalog.GetPort(state.Catalog.TenantName(target.tenantID), name) // It may have been deleted since.
		for _, address := range port.GetAddresses() {
			portIDs[netip.MustParseAddr(address)] = port.GetId()
		}
	}
	owners := formerOwners{fleet.HostSet{}, map[uint64]versionTarget{}}
	for _, release := range state.Catalog.GetAddressReleases().Capture() {
		if release.TenantID != target.tenantID {
			continue
		}
		portID := portIDs[release.Address]
		isRelated := (portID != 0 && portID != release.PortID || !release.Address.IsValid()) && release.Version <= target.version
		switch {
		case release.IsDeparture && isRelated:
			owners.departedHostIDs.Add(release.HostID)
		case isRelated && release.Version > owners.updateTargets[release.HostID].version:
			released := target
			released.version = release.Version
			released.index = release.Index
			owners.updateTargets[release.HostID] = released
		}
	}
	return owners
}

// pruneAddressReleases forgets the releases that their host has saved or whose host has stopped, until ctx ends.
func (v *Waiter) pruneAddressReleases(ctx context.Context) {
	for notify.Sleep(ctx, departurePruneInterval) == nil {
		for _, tenants := range v.shards.Tenants[1:] {
			tenants.PruneAddressReleases(func(hostID, epoch, index uint64) bool {
				return v.claims.hasSaved(hostID, tenants.Index, epoch, index) || v.hasHostStopped(hostID)
			})
		}
	}
}

// waitForFormerOwners returns the hosts that may, at deadline, still deliver an address of a named port to its former
// owner. Without wait_for_unreachable_hosts it returns none, so that a dead host does not block the boots that reuse its
// addresses. It also returns none once the rule has passed for the whole tenant.
func (v *Waiter) waitForFormerOwners(
	ctx context.Context, wait *versionWait, request *fathomv1.WaitForVersionRequest, deadline time.Time,
) []uint64 {
	if wait.isWholeTenant() || !request.GetWaitForUnreachableHosts() {
		return nil
	}
	var owners formerOwners
	v.shards.ReadShardOfID(wait.tenantID, func(state machine.TenantState) {
		owners = findFormerOwners(state, wait.versionTarget, request.GetPorts())
	})
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startRule := sync.OnceValue(func() <-chan struct{} { return v.startRule(ctx, wait) })
	for {
		pendingIDs := v.listPendingFormerOwners(wait, owners)
		remainingTime := time.Until(deadline)
		if len(pendingIDs) == 0 || remainingTime <= 0 {
			return pendingIDs
		}
		select {
		case <-startRule():
			return nil
		case <-ctx.Done():
			return pendingIDs
		case <-time.After(min(pendingListLifetime, remainingTime)):
		}
	}
}

func (v *Waiter) listPendingFormerOwners(wait *versionWait, owners formerOwners) []uint64 {
	departedIDs := v.shards.Tenants[model.ShardOfID(wait.tenantID)].Departures.ListHosts(wait.tenantID)
	departedIDs = slices.DeleteFunc(departedIDs, func(hostID uint64) bool { return !owners.departedHostIDs.Contains(hostID) })
	pendingIDs, _, _ := v.claims.listPending(departedIDs, wait.versionTarget)
	for hostID, target := range owners.updateTargets {
		if ids, _, _ := v.claims.listPending([]uint64{hostID}, target); len(ids) > 0 {
			pendingIDs = append(pendingIDs, hostID)
		}
	}
	if len(pendingIDs) == 0 {
		return nil
	}
	// A source host that has the version sends nothing to a former owner.
	if sourceIDs, _, _ := v.claims.listPending(v.listTenantHosts(wait.tenantID), wait.versionTarget); len(sourceIDs) == 0 {
		return nil
	}
	awaitedIDs := fleet.HostSet{}
	awaitedIDs.Add(v.listAwaitedHosts(&versionWait{versionTarget: wait.versionTarget})...)
	return slices.DeleteFunc(pendingIDs, func(hostID uint64) bool { return !awaitedIDs.Contains(hostID) || v.hasHostStopped(hostID) })
}
