package catalog

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"

	"fathom.example/fathom/internal/model"
)

const (
	// maxHostReleaseCount bounds the releases of one tenant and host. One release of every address replaces the others.
	maxHostReleaseCount = 1024
	// maxUnprunedReleaseCount bounds the releases between two calls of Prune, for users of a Shard that make none.
	maxUnprunedReleaseCount = 1 << 20
)

// AddressRelease says that a host delivers an address to a port until it applies Version.
type AddressRelease struct {
	TenantID, Version, PortID, HostID uint64
	// Index is a log index that includes Version. It is 0 until Prune sets it.
	Index uint64
	// Address is invalid if the release stands for every address.
	Address netip.Addr
	// IsDeparture is false if the port stayed on the host.
	IsDeparture bool
}

// AddressReleases lists the releases that their hosts may not have applied. It is not part of a snapshot, and never
// affects the result of a write. It is safe for concurrent use, with one caller of Prune.
type AddressReleases struct {
	mutex sync.Mutex
	// list is in the order of the writes. Its elements are immutable, and the first prunedCount have an Index.
	list        []AddressRelease
	prunedCount int
}

// GetAddressReleases returns the shard's releases. The result may be used concurrently with writes.
func (s *Shard) GetAddressReleases() *AddressReleases { return &s.addressReleases }

func (r *AddressReleases) add(releases []AddressRelease) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.list)-r.prunedCount < maxUnprunedReleaseCount {
		r.list = append(r.list, releases...)
	}
}

// Capture returns the current releases, which the caller must not modify.
func (r *AddressReleases) Capture() []AddressRelease {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clip(r.list)
}

// Prune removes those of captured for which isSettled returns true. captured is a result of Capture at logIndex, since
// the previous Prune.
func (r *AddressReleases) Prune(captured []AddressRelease, logIndex uint64, isSettled func(hostID, index uint64) bool) {
	var remaining []AddressRelease
	counts := map[[2]uint64]int{}
	for _, release := range slices.Backward(captured) {
		release.Index = cmp.Or(release.Index, logIndex)
		key := [2]uint64{release.TenantID, release.HostID}
		if counts[key] > maxHostReleaseCount || isSettled(release.HostID, release.Index) {
			continue
		}
		if counts[key]++; counts[key] > maxHostReleaseCount {
			release.Address, release.IsDeparture = netip.Addr{}, false
		}
		remaining = append(remaining, release)
	}
	slices.Reverse(remaining)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.list, r.prunedCount = append(remaining, r.list[len(captured):]...), len(remaining)
}

// recordReleases notes that port leaves its host, or else that its addresses are replaced.
func (w *write) recordReleases(port model.Port, isDeparture bool) {
	if port.HostID() == 0 {
		return
	}
	var addresses [model.MaxAddressesPerPort]netip.Addr
	for _, address := range port.AppendAddresses(addresses[:0]) {
		w.releases = append(w.releases, AddressRelease{
			TenantID: w.tenant.ID(), Version: w.tenant.Version(), PortID: port.ID(), HostID: port.HostID(),
			Address: address, IsDeparture: isDeparture,
		})
	}
}
