package catalog

import (
	"math"
	"net/netip"
	"slices"
	"sync"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
)

const (
	// Beyond maxExactReleaseCount releases in a shard, one tenant keeps maxHostReleaseCount per host and kind. One release of
	// every destination replaces its others.
	maxExactReleaseCount = 1 << 17
	maxHostReleaseCount  = 1024
	// It then keeps maxRoutedReleaseCount of its routed ones, which any dead host leaves pending.
	maxRoutedReleaseCount = 8
	// Beyond maxUnprunedReleaseCount releases between two calls of Prune, one of NewTenantRelease replaces those of each tenant.
	maxUnprunedReleaseCount = 1 << 20
)

// AnyHostID is the host of a release that any host of its tenant may lack.
const AnyHostID = 0

// AddressRelease says that a host may deliver a destination's packets by an earlier version until it applies Version.
type AddressRelease struct {
	// PortID is the receiver of those packets, or 0 if that is unknown.
	TenantID, Version, PortID, HostID uint64
	// Index is a log index that includes Version. It is 0 until AssignIndex sets it.
	Index uint64
	Destination
	// IsDeparture is false if the port stayed on the host.
	IsDeparture bool
}

// NewTenantRelease returns the release of every destination on any host.
func NewTenantRelease(tenantID, version, index uint64) AddressRelease {
	return AddressRelease{TenantID: tenantID, Version: version, HostID: AnyHostID, Index: index}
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
	// A rewrite that is in progress shortens the list by itself.
	if len(r.list)-r.prunedCount >= maxUnprunedReleaseCount && r.rewriteMutex.TryLock() {
		defer r.rewriteMutex.Unlock()
		r.list = mergeTenantReleases(r.list)
		r.prunedCount = len(r.list)
	}
	r.list = append(r.list, releases...)
}

func mergeTenantReleases(releases []AddressRelease) (merged []AddressRelease) {
	isMerged := map[uint64]bool{}
	for _, release := range slices.Backward(releases) {
		if !isMerged[release.TenantID] {
			isMerged[release.TenantID] = true
			merged = append(merged, NewTenantRelease(release.TenantID, release.Version, release.Index))
		}
	}
	slices.Reverse(merged)
	return merged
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
		merged, maxCount := Destination{IsRouted: release.IsRouted}, maxHostReleaseCount
		if release.IsRouted {
			maxCount = maxRoutedReleaseCount
		}
		key := AddressRelease{TenantID: release.TenantID, HostID: release.HostID, Destination: merged, IsDeparture: release.IsDeparture}
		if counts[key] > maxCount {
			continue
		}
		if counts[key]++; counts[key] > maxCount {
			release.Destination, release.PortID = merged, 0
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
			Index: release.Index, IsDeparture: release.IsDeparture, IsRouted: release.IsRouted, Address: release.Prefix.Addr().AsSlice(),
			PrefixLength: uint32(max(0, release.Prefix.Bits())), FirstPort: uint32(release.FirstPort), PortCount: uint32(release.PortCount),
		})
	}
	return messages
}

func decodeReleases(messages []*statev1.AddressRelease) (releases []AddressRelease) {
	for _, message := range messages {
		address, _ := netip.AddrFromSlice(message.Address) // An invalid one stands for every address.
		// Release 5 saves single addresses without a length.
		prefix := netip.PrefixFrom(address, int(message.PrefixLength))
		if message.PrefixLength == 0 && !message.IsRouted {
			prefix = netip.PrefixFrom(address, address.BitLen())
		}
		releases = append(releases, AddressRelease{
			TenantID: message.TenantId, Version: message.Version, PortID: message.PortId, HostID: message.HostId,
			Index: message.Index, IsDeparture: message.IsDeparture,
			Destination: Destination{prefix, uint16(message.FirstPort), uint16(message.PortCount), message.IsRouted},
		})
	}
	return releases
}
