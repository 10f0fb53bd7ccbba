package machine

import (
	"slices"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/model/feature"
)

// maxRecentBarriers is the number of barriers of other hosts and tokens that may overtake a write without failing it.
const maxRecentBarriers = 1024

// barrierList holds the barriers of a tenant shard.
type barrierList struct {
	// minRegistryIndex stands for the barriers that are not in recent, and applies to every host and token.
	minRegistryIndex uint64
	// recent is sorted by registry index.
	recent []*commandv1.HostBarrier
}

func (l *barrierList) addBarrier(barrier *commandv1.HostBarrier, version feature.Version) {
	if version < feature.Version4 {
		l.minRegistryIndex = max(l.minRegistryIndex, barrier.GetRegistryIndex())
		return
	}
	l.recent = slices.Insert(l.recent, len(l.recent)-len(l.listAfter(barrier.GetRegistryIndex())), barrier)
	if len(l.recent) > maxRecentBarriers {
		l.minRegistryIndex = max(l.minRegistryIndex, l.recent[0].GetRegistryIndex())
		l.recent = l.recent[1:]
	}
}

// listAfter returns the recent barriers above registryIndex.
func (l *barrierList) listAfter(registryIndex uint64) []*commandv1.HostBarrier {
	first := len(l.recent)
	for first > 0 && l.recent[first-1].GetRegistryIndex() > registryIndex {
		first--
	}
	return l.recent[first:]
}

// isOutdated reports whether write may have been prepared before a barrier for its token or one of its hosts.
func (l *barrierList) isOutdated(write *commandv1.Write) bool {
	hasBarrier := func(registryIndex, hostID, tokenID uint64) bool {
		return registryIndex < l.minRegistryIndex ||
			slices.ContainsFunc(l.listAfter(registryIndex), func(barrier *commandv1.HostBarrier) bool {
				return hostID != 0 && barrier.GetHostId() == hostID || tokenID != 0 && barrier.GetTokenId() == tokenID
			})
	}
	for _, hostID := range write.GetHostIds() {
		if hasBarrier(write.GetRegistryIndex(), hostID, 0) {
			return true
		}
	}
	if l.hasOutdatedAddress(write) {
		return true
	}
	authenticationIndex := write.AuthenticationIndex
	if authenticationIndex == nil && len(write.GetHostIds()) > 0 {
		// The write was prepared before feature.Version4.
		authenticationIndex = &write.RegistryIndex
	}
	return authenticationIndex != nil && hasBarrier(*authenticationIndex, write.GetTokenHostId(), write.GetHeader().GetTokenId())
}
