package machine

import "fathom.example/fathom/internal/controller/catalog"

// replaceDepartures installs those of a snapshot or of the previous epoch. It lowers their indexes, and those of the address
// releases, to maxIndex.
func (t *Tenants) replaceDepartures(departures []departure, maxIndex uint64) {
	t.Departures.replace(departures, maxIndex)
	t.catalog.GetAddressReleases().LimitIndexes(maxIndex)
}

// PruneAddressReleases forgets the releases for which isSettled returns true, and those of a port on a host up to a departure
// that has been removed. A controller that replays its log may have no other evidence of the latter.
func (t *Tenants) PruneAddressReleases(isSettled func(release catalog.AddressRelease, epoch uint64) bool) {
	t.mutex.RLock()
	releases, position, departures := t.catalog.GetAddressReleases(), t.position, t.Departures.capture()
	captured := releases.Capture()
	t.mutex.RUnlock()
	// A deleted tenant can have 500,000 departures, and has no releases for them.
	hasReleases := map[uint64]bool{}
	for _, release := range captured {
		hasReleases[release.TenantID] = true
	}
	firstIndexes := map[[2]uint64]uint64{}
	for _, listed := range departures {
		key := [2]uint64{listed.tenantID, listed.hostID}
		if _, exists := firstIndexes[key]; !exists && hasReleases[listed.tenantID] {
			firstIndexes[key] = listed.firstIndex
		}
	}
	hasLeft := func(release catalog.AddressRelease) bool {
		firstIndex, isListed := firstIndexes[[2]uint64{release.TenantID, release.HostID}]
		return release.IsDeparture && (!isListed || release.Index < firstIndex)
	}
	leftVersions := map[[2]uint64]uint64{}
	for _, release := range captured {
		if release.PortID != 0 && hasLeft(release) {
			leftVersions[[2]uint64{release.PortID, release.HostID}] = release.Version
		}
	}
	releases.Prune(position.Index, func(release catalog.AddressRelease) bool {
		return hasLeft(release) || release.Version <= leftVersions[[2]uint64{release.PortID, release.HostID}] || isSettled(release, position.Epoch)
	})
}
