package machine

import (
	"slices"

	"fathom.example/fathom/internal/controller/catalog"
)

// replaceDepartures installs those of a snapshot or of the previous epoch, with all indexes lowered to maxIndex. A departure
// whose addresses are unknown, as in a snapshot of release a2b6ac0, gets a release of every address.
func (t *Tenants) replaceDepartures(departures []departure, maxIndex uint64) {
	t.Departures.replace(departures, maxIndex)
	releases := t.catalog.GetAddressReleases()
	hasRelease := map[[2]uint64]bool{}
	for _, release := range releases.Capture() {
		if release.IsDeparture {
			hasRelease[[2]uint64{release.TenantID, release.HostID}] = true
		}
	}
	var missing []catalog.AddressRelease
	for _, listed := range slices.Backward(departures) {
		if key := [2]uint64{listed.tenantID, listed.hostID}; !hasRelease[key] && t.catalog.Replica().Tenant(listed.tenantID) != nil {
			hasRelease[key] = true
			missing = append(missing, catalog.AddressRelease{
				TenantID: listed.tenantID, HostID: listed.hostID, Index: listed.index, IsDeparture: true,
			})
		}
	}
	releases.Load(missing)
	releases.LimitIndexes(maxIndex)
}

// PruneAddressReleases forgets the releases whose departure has been removed, and those for which isSettled returns true.
// The releases of a host's last departure stay as long as that does, so that a snapshot has its addresses.
func (t *Tenants) PruneAddressReleases(isSettled func(hostID, epoch, index uint64) bool) {
	t.mutex.RLock()
	releases, position, departures := t.catalog.GetAddressReleases(), t.position, t.Departures.capture()
	t.mutex.RUnlock()
	// A deleted tenant can have 500,000 departures, and has no releases for them.
	hasReleases := map[uint64]bool{}
	for _, release := range releases.Capture() {
		hasReleases[release.TenantID] = true
	}
	merged := map[[2]uint64]departure{}
	for _, listed := range departures {
		if !hasReleases[listed.tenantID] {
			continue
		}
		key := [2]uint64{listed.tenantID, listed.hostID}
		if earlier, exists := merged[key]; exists {
			listed.firstIndex = earlier.firstIndex
		}
		merged[key] = listed
	}
	releases.Prune(position.Index, func(release catalog.AddressRelease) bool {
		switch unsettled, exists := merged[[2]uint64{release.TenantID, release.HostID}]; {
		case !release.IsDeparture:
		case !exists || release.Index < unsettled.firstIndex:
			return true
		case release.Index >= unsettled.index:
			return false
		}
		return isSettled(release.HostID, position.Epoch, release.Index)
	})
}
