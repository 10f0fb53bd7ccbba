package catalog

import (
	"net/netip"

	"fathom.example/fathom/internal/model"
)

// recentReleaseCount bounds the address releases that a shard remembers.
const recentReleaseCount = 4096

// AddressRelease says that a host delivers an address to a port until it applies Version.
type AddressRelease struct {
	TenantID, Version, PortID, HostID uint64
	Address                           netip.Addr
	// IsDeparture is false if the port stayed on the host.
	IsDeparture bool
}

// recentReleases is a ring buffer. It is not part of a snapshot, and never affects the result of a write.
type recentReleases struct {
	ring  []AddressRelease
	count int
}

func (r *recentReleases) add(releases []AddressRelease) {
	for _, release := range releases {
		if len(r.ring) < recentReleaseCount {
			r.ring = append(r.ring, AddressRelease{})
		}
		r.ring[r.count%recentReleaseCount] = release
		r.count++
	}
}

// recordReleases notes that port leaves its host, or else that its addresses are replaced.
func (w *write) recordReleases(port model.Port, isDeparture bool) {
	if port.HostID() == 0 {
		return
	}
	var addresses [model.MaxAddressesPerPort]netip.Addr
	for _, address := range port.AppendAddresses(addresses[:0]) {
		w.releases = append(w.releases, AddressRelease{w.tenant.ID(), w.tenant.Version(), port.ID(), port.HostID(), address, isDeparture})
	}
}

// ListRecentReleases returns those of the shard's latest address releases that belong to the tenant.
func (s *Shard) ListRecentReleases(tenantID uint64) (releases []AddressRelease) {
	for _, release := range s.recentReleases.ring {
		if release.TenantID == tenantID {
			releases = append(releases, release)
		}
	}
	return releases
}
