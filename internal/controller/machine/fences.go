package machine

// A fence revokes a host, but only the host or the operator knows that it has stopped forwarding. From feature.Version5
// the registry records that as model.Host.IsFenceUnconfirmed. Within an epoch a host only goes from unfenced through
// unconfirmed to stopped, so a replica that is behind never takes a running host for stopped.

import (
	"slices"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/model/feature"
)

// confirmFences returns nil if confirmed changes nothing. A confirmation holds only in its epoch, because a restore can
// undo a fence and give the host ports again.
func (s *System) confirmFences(confirmed *commandv1.EpochHosts) *statev1.RegistryChange {
	if confirmed.GetEpoch() != s.position.Epoch {
		return nil
	}
	return s.registry.ConfirmFences(confirmed.GetHostIds())
}

// mayRunHost reports whether a host may still forward packets at the end of h.
func (h *History) mayRunHost(hostID uint64) bool {
	if host, isRegistered := h.registry.Replica().Host(hostID); isRegistered {
		return !host.HasStopped()
	}
	return containsSorted(h.ledger.UnconfirmedHostIds, hostID)
}

// listUnconfirmedFences returns those of hostIDs that have not stopped since the latest history in which they may have
// run. histories starts with the newest. Those of one epoch are prefixes of each other, so any of them proves a stop.
func listUnconfirmedFences(hostIDs []uint64, histories []*History) []uint64 {
	stoppedEpochByHost := map[uint64]uint64{}
	for _, history := range slices.Backward(histories) {
		// An earlier version assumes the stop of every fenced host, which proves nothing.
		if history.GetFeatureVersion() < feature.Version5 {
			continue
		}
		for _, hostID := range history.listRevocations().HostIds {
			if !history.mayRunHost(hostID) {
				stoppedEpochByHost[hostID] = history.GetEpoch()
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(hostIDs), func(hostID uint64) bool {
		index := slices.IndexFunc(histories, func(history *History) bool { return history.mayRunHost(hostID) })
		stoppedEpoch, hasStopped := stoppedEpochByHost[hostID]
		return index < 0 || hasStopped && stoppedEpoch >= histories[index].GetEpoch()
	})
}

// importFences fences the hosts of revocations. A deleted host is fenced too, because the restored tenants may have ports
// on it. The ledger keeps the unconfirmed fences of the hosts that the registry lacks, since a later restore of another
// backup can bring those back.
func (s *System) importFences(revocations *commandv1.Revocations) {
	hasConfirmations := s.GetFeatureVersion() >= feature.Version5
	absentIDs := slices.DeleteFunc(s.ledger.UnconfirmedHostIds, func(hostID uint64) bool {
		return containsSorted(revocations.HostIds, hostID)
	})
	for _, hostID := range revocations.HostIds {
		isUnconfirmed := hasConfirmations && containsSorted(revocations.UnconfirmedHostIds, hostID)
		if host, isRegistered := s.registry.Replica().Host(hostID); isRegistered {
			// A recovery can start from a later state of the same epoch than the payload has seen.
			isUnconfirmed = isUnconfirmed && (!host.HasStopped() || revocations.LatestEpoch > s.position.Epoch)
			_, err := s.registry.UpdateHost(host.Name, catalog.HostUpdate{Fence: true, IsFenceUnconfirmed: &isUnconfirmed})
			mustSucceed(err)
		} else if isUnconfirmed {
			absentIDs = append(absentIDs, hostID)
		}
	}
	slices.Sort(absentIDs)
	s.ledger.UnconfirmedHostIds = absentIDs
}
