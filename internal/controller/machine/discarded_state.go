package machine

import (
	"math"
	"slices"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/model"
)

// previousEpochHosts lists the hosts that may still hold state that a restore or recovery has discarded.
// No shard knows which tenants that state belongs to, so these hosts are pending for every tenant.
type previousEpochHosts struct {
	// hostIDs is sorted and immutable, so readers and snapshots share it.
	hostIDs []uint64
	// isReduced is false while hostIDs follows from the registry. A snapshot then omits it, as the first release does.
	isReduced bool
}

// listPreviousEpochHosts relies on the ID counter jumping to epoch when that starts.
func listPreviousEpochHosts(registry *model.Registry, epoch uint64) previousEpochHosts {
	var hostIDs []uint64
	for host := range registry.Hosts() {
		if model.CounterOfID(host.ID) < epoch {
			hostIDs = append(hostIDs, host.ID)
		}
	}
	slices.Sort(hostIDs)
	return previousEpochHosts{hostIDs: hostIDs}
}

// listAllHosts is listPreviousEpochHosts at the start of epoch. An ID counter that is ahead of the clock does not jump.
func listAllHosts(registry *model.Registry, epoch uint64) previousEpochHosts {
	all := listPreviousEpochHosts(registry, math.MaxUint64)
	all.isReduced = slices.ContainsFunc(all.hostIDs, func(id uint64) bool { return model.CounterOfID(id) >= epoch })
	return all
}

func loadPreviousEpochHosts(registry *model.Registry, epoch uint64, stored *commandv1.EpochHosts) previousEpochHosts {
	if stored == nil || stored.Epoch != epoch {
		return listPreviousEpochHosts(registry, epoch)
	}
	return previousEpochHosts{hostIDs: stored.HostIds, isReduced: true}
}

func (p *previousEpochHosts) encode(epoch uint64) *commandv1.EpochHosts {
	if !p.isReduced {
		return nil
	}
	return &commandv1.EpochHosts{Epoch: epoch, HostIds: p.hostIDs}
}

// removeHosts has no effect if synchronized is nil or belongs to another epoch.
func (p *previousEpochHosts) removeHosts(epoch uint64, synchronized *commandv1.EpochHosts) {
	if synchronized == nil || synchronized.Epoch != epoch {
		return
	}
	removedIDs := slices.Sorted(slices.Values(synchronized.HostIds))
	p.isReduced = true
	p.hostIDs = slices.DeleteFunc(slices.Clone(p.hostIDs), func(hostID uint64) bool {
		_, isRemoved := slices.BinarySearch(removedIDs, hostID)
		return isRemoved
	})
}

// ListPreviousEpochHosts returns the current epoch, and the hosts that are not recorded
// to have a slice of it. Deleted hosts and those that have stopped after a fence are left out, because they hold none.
func (s *System) ListPreviousEpochHosts() (epoch uint64, hostIDs []uint64) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, hostID := range s.previousEpochHosts.hostIDs {
		if host, isRegistered := s.registry.Replica().Host(hostID); isRegistered && !host.HasStopped() {
			hostIDs = append(hostIDs, hostID)
		}
	}
	return s.position.Epoch, hostIDs
}
