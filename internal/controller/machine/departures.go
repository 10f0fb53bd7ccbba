package machine

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/model/input"
)

// departure says that a port of the tenant left the host at a log index.
type departure struct {
	tenantID, hostID, index uint64
	// firstIndex is at most that of the earliest unsettled departure that this one has replaced.
	firstIndex uint64
}

// Departures lists the hosts that lost a port and may not know it yet, which a
// wait for a version must still count. The list may differ between replicas, and
// never affects the result of a command. It is safe for concurrent use.
type Departures struct {
	// rewriteMutex is held while list is replaced, so that only additions happen meanwhile.
	rewriteMutex sync.Mutex

	mutex sync.Mutex
	// list is in order of index. Its elements are immutable, so captures share them.
	list []departure
	// unmergedCount counts the additions since the last merge that may repeat a tenant and host.
	unmergedCount int
}

// maxAlwaysMergedCount is the length up to which each removal also merges the repeated departures. Beyond it, that would
// stop the shard for up to 0.4 s after the deletion of a large tenant, so it waits until half of the list is new.
const maxAlwaysMergedCount = 4096

func (d *Departures) add(tenantID, index uint64, hostIDs ...uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// Only a tenant's deletion has more hosts than a write has operations, and it names each once.
	if len(hostIDs) <= input.MaxOperationsPerWrite {
		d.unmergedCount += len(hostIDs)
	}
	d.list = slices.Grow(d.list, len(hostIDs))
	for _, hostID := range hostIDs {
		d.list = append(d.list, departure{tenantID, hostID, index, index})
	}
}

func (d *Departures) capture() []departure {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Clip(d.list)
}

// Len returns the number of departures.
func (d *Departures) Len() int { return len(d.capture()) }

// ListHosts returns the hosts that a port of the tenant has left, possibly more than once.
func (d *Departures) ListHosts(tenantID uint64) (hostIDs []uint64) {
	for _, listed := range d.capture() {
		if listed.tenantID == tenantID {
			hostIDs = append(hostIDs, listed.hostID)
		}
	}
	return hostIDs
}

// HasTenant reports whether a port of the tenant has left a host at maxIndex or earlier.
func (d *Departures) HasTenant(tenantID, maxIndex uint64) bool {
	return slices.ContainsFunc(d.capture(), func(listed departure) bool { return listed.tenantID == tenantID && listed.index <= maxIndex })
}

// FindLast returns the latest departure from a host, or nil.
func (d *Departures) FindLast(hostID uint64) *commandv1.Departure {
	for _, listed := range slices.Backward(d.capture()) {
		if listed.hostID == hostID {
			return encodeDepartures([]departure{listed})[0]
		}
	}
	return nil
}

// Prune forgets the departures for which isSettled returns true, and in time all but the
// latest of each tenant and host. It does not block the state machine meanwhile.
func (d *Departures) Prune(isSettled func(hostID, index uint64) bool) {
	d.removeMatching(func(listed departure) bool { return isSettled(listed.hostID, listed.index) })
}

func (d *Departures) removeMatching(isSettled func(departure) bool) {
	d.rewriteMutex.Lock()
	defer d.rewriteMutex.Unlock()
	d.mutex.Lock()
	captured := slices.Clip(d.list)
	isMergeDue := len(captured) <= maxAlwaysMergedCount || 2*d.unmergedCount > len(captured)
	if isMergeDue {
		d.unmergedCount = 0
	}
	d.mutex.Unlock()
	remaining := captured
	if first := slices.IndexFunc(captured, isSettled); first >= 0 {
		remaining = slices.Concat(captured[:first], captured[first+1:])
		remaining = remaining[:first+len(slices.DeleteFunc(remaining[first:], isSettled))]
	}
	if isMergeDue {
		remaining = mergeDepartures(remaining)
	}
	if len(remaining) == len(captured) {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// A short list must not retain the memory of a long one.
	if len(remaining) < len(captured)/4 {
		remaining = slices.Clone(remaining)
	}
	d.list = append(remaining, d.list[len(captured):]...)
}

// mergeDepartures returns the latest departure of each tenant and host.
func mergeDepartures(departures []departure) (merged []departure) {
	mergedIndexes := make(map[[2]uint64]int32, len(departures))
	for _, listed := range slices.Backward(departures) {
		key := [2]uint64{listed.tenantID, listed.hostID}
		if index, isListed := mergedIndexes[key]; isListed {
			merged[index].firstIndex = listed.firstIndex
		} else {
			mergedIndexes[key] = int32(len(merged))
			merged = append(merged, listed)
		}
	}
	slices.Reverse(merged)
	return merged
}

// ListSettled describes the departures for which isSettled returns true, and returns the index of the first.
// It returns nil and 0 if there is none.
func (d *Departures) ListSettled(
	epoch uint64, isSettled func(hostID, index uint64) bool,
) (settled *commandv1.SettledDepartures, firstIndex uint64) {
	settled = &commandv1.SettledDepartures{Epoch: epoch, EndIndex: math.MaxUint64, HostIndexes: map[uint64]uint64{}}
	var lastIndex uint64
	for _, listed := range d.capture() {
		if isSettled(listed.hostID, listed.index) {
			settled.HostIndexes[listed.hostID] = listed.index
			firstIndex = cmp.Or(firstIndex, listed.index)
			lastIndex = listed.index
		} else {
			settled.EndIndex = min(settled.EndIndex, listed.index)
		}
	}
	if len(settled.HostIndexes) == 0 {
		return nil, 0
	}
	settled.EndIndex = min(settled.EndIndex, lastIndex+1)
	maps.DeleteFunc(settled.HostIndexes, func(_, index uint64) bool { return index < settled.EndIndex })
	return settled, firstIndex
}

// RemoveSettled removes what settled describes. It has no effect if that is nil or belongs to another epoch.
func (d *Departures) RemoveSettled(epoch uint64, settled *commandv1.SettledDepartures) {
	if settled == nil || settled.Epoch != epoch {
		return
	}
	d.removeMatching(func(listed departure) bool {
		hostIndex, isListed := settled.HostIndexes[listed.hostID]
		return listed.index < settled.EndIndex || isListed && listed.index <= hostIndex ||
			listed.tenantID == settled.TenantId && listed.index <= settled.TenantIndex
	})
}

// replace installs a copy of departures, with their indexes lowered to maxIndex.
func (d *Departures) replace(departures []departure, maxIndex uint64) {
	departures = slices.Clone(departures)
	for i := range departures {
		departures[i].index = min(departures[i].index, maxIndex)
		departures[i].firstIndex = 0
	}
	d.rewriteMutex.Lock()
	defer d.rewriteMutex.Unlock()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.list, d.unmergedCount = departures, 0
}

func encodeDepartures(departures []departure) (messages []*commandv1.Departure) {
	for _, listed := range departures {
		messages = append(
			messages, &commandv1.Departure{TenantId: listed.tenantID, HostId: listed.hostID, Index: listed.index},
		)
	}
	return messages
}

func decodeDepartures(messages []*commandv1.Departure) (departures []departure) {
	for _, message := range messages {
		departures = append(departures, departure{message.GetTenantId(), message.GetHostId(), message.GetIndex(), 0})
	}
	return departures
}
