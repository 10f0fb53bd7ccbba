package catalog

import (
	"math"
	"net/netip"
	"slices"
	"sync"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
)

const (
	// Beyond maxExactReleaseCount releases in a shard, one tenant keeps maxHostReleaseCount per host and kind. One release of
	// every address replaces its others.
	maxExactReleaseCount = 1 << 17
	maxHostReleaseCount  = 1024
	// maxUnprunedReleaseCount bounds the releases between two calls of Prune, for users of a Shard that make none.
	maxUnprunedReleaseCount = 1 << 20
)

// AddressRelease says that a host delivers an address to a port until it applies Version.
type AddressRelease struct {
	TenantID, Version, PortID, HostID uint64
	// Index is a log index that includes Version. It is 0 until AssignIndex sets it.
	Index uint64
	// Address is invalid if the release stands for every address.
	Address netip.Addr
	// IsDeparture is false if the port stayed on the host.
	IsDeparture bool
}

// AddressReleases lists the releases that their hosts may not have applied. The list may differ between replicas, and never
// affects the result of a write. It is safe for concurrent use.
type AddressReleases struct {
	// rewriteMutex is held while list is replaced, so that only additions happen meanwhile.
	rewriteMutex sync.Mutex

	mutex sync.Mutex
	// list is in the order of the writes. An element with an Index is immutable. Prune has seen the first prunedCount.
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

// AssignIndex sets the Index of the last write's releases. The caller prevents a Capture between that write and this call.
func (r *AddressReleases) AssignIndex(logIndex uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for i := len(r.list) - 1; i >= r.prunedCount && r.list[i].Index == 0; i-- {
		r.list[i].Index = logIndex
	}
}

// Load adds releases of a snapshot, before the first write.
func (r *AddressReleases) Load(releases []AddressRelease) {
	r.rewriteList(math.MaxUint64, func(loaded []AddressRelease) []AddressRelease { return append(loaded, releases...) })
}

// LimitIndexes lowers every Index to maxIndex, at the start of an epoch.
func (r *AddressReleases) LimitIndexes(maxIndex uint64) {
	r.rewriteList(math.MaxUint64, func(releases []AddressRelease) []AddressRelease {
		releases = slices.Clone(releases)
		for i := range releases {
			releases[i].Index = min(releases[i].Index, maxIndex)
		}
		return releases
	})
}

// Prune removes the releases up to maxIndex for which isSettled returns true. It does not block writes meanwhile.
func (r *AddressReleases) Prune(maxIndex uint64, isSettled func(AddressRelease) bool) {
	r.rewriteList(maxIndex, func(releases []AddressRelease) []AddressRelease {
		releases = slices.DeleteFunc(slices.Clone(releases), isSettled)
		if len(releases) > maxExactReleaseCount {
			return mergeExcessReleases(releases)
		}
		return releases
	})
}

func mergeExcessReleases(releases []AddressRelease) (remaining []AddressRelease) {
	counts := map[AddressRelease]int{}
	for _, release := range slices.Backward(releases) {
		key := AddressRelease{TenantID: release.TenantID, HostID: release.HostID, IsDeparture: release.IsDeparture}
		if counts[key] > maxHostReleaseCount {
			continue
		}
		if counts[key]++; counts[key] > maxHostReleaseCount {
			release.Address = netip.Addr{}
		}
		remaining = append(remaining, release)
	}
	slices.Reverse(remaining)
	return remaining
}

// rewriteList replaces the releases up to maxIndex with the result of rewrite, which must not modify them.
func (r *AddressReleases) rewriteList(maxIndex uint64, rewrite func([]AddressRelease) []AddressRelease) {
	r.rewriteMutex.Lock()
	defer r.rewriteMutex.Unlock()
	r.mutex.Lock()
	count := len(r.list)
	for count > 0 && (r.list[count-1].Index > maxIndex || count > r.prunedCount && r.list[count-1].Index == 0) {
		count--
	}
	captured := r.list[:count]
	r.mutex.Unlock()
	rewritten := rewrite(captured)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.list, r.prunedCount = append(rewritten, r.list[count:]...), len(rewritten)
}

func encodeReleases(releases []AddressRelease) (messages []*statev1.AddressRelease) {
	for _, release := range releases {
		messages = append(messages, &statev1.AddressRelease{
			TenantId: release.TenantID, Version: release.Version, PortId: release.PortID, HostId: release.HostID,
			Index: release.Index, Address: release.Address.AsSlice(), IsDeparture: release.IsDeparture,
		})
	}
	return messages
}

func decodeReleases(messages []*statev1.AddressRelease) (releases []AddressRelease) {
	for _, message := range messages {
		address, _ := netip.AddrFromSlice(message.Address) // An invalid one stands for every address.
		releases = append(releases, AddressRelease{
			TenantID: message.TenantId, Version: message.Version, PortID: message.PortId, HostID: message.HostId,
			Index: message.Index, Address: address, IsDeparture: message.IsDeparture,
		})
	}
	return releases
}

// recordReleases notes that port leaves its host, or else that its addresses are replaced.
func (w *write) recordReleases(port model.Port, isDeparture bool) {
	var addresses [model.MaxAddressesPerPort]netip.Addr
	for _, address := range port.AppendAddresses(addresses[:0]) {
		w.recordRelease(port, address, isDeparture)
	}
	w.recordBalancerReleases(port, isDeparture)
}

// recordBalancerReleases notes that port may cease to be a backend. Its load balancers' addresses can later go to a port.
func (w *write) recordBalancerReleases(port model.Port, isDeparture bool) {
	for selector := range w.tenant.BalancersOfPort(port) {
		w.recordRelease(port, selector.Address, isDeparture)
	}
}

func (w *write) recordRelease(port model.Port, address netip.Addr, isDeparture bool) {
	if port.HostID() != 0 {
		w.releases = append(w.releases, AddressRelease{
			TenantID: w.tenant.ID(), Version: w.tenant.Version(), PortID: port.ID(), HostID: port.HostID(),
			Address: address, IsDeparture: isDeparture,
		})
	}
}
