package machine

import (
	"slices"
	"sync"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
)

// departure says that a port of the tenant left the host at a log index.
type departure struct{ tenantID, hostID, index uint64 }

// Departures lists the hosts that lost a port and may not know it yet, which a
// wait for a version must still count. Each controller prunes its own list; it
// never affects the result of a command. It is safe for concurrent use.
type Departures struct {
	// rewriteMutex is held while list is replaced, so that only additions happen meanwhile.
	rewriteMutex sync.Mutex

	mutex sync.Mutex
	// list is in order of index. Its elements are immutable, so captures share them.
	list []departure
}

func (d *Departures) add(tenantID, index uint64, hostIDs ...uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.list = slices.Grow(d.list, len(hostIDs))
	for _, hostID := range hostIDs {
		d.list = append(d.list, departure{tenantID, hostID, index})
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

// Prune forgets the departures for which isSettled returns true, and all but the
// latest of each tenant and host. It does not block the state machine meanwhile.
func (d *Departures) Prune(isSettled func(hostID, index uint64) bool) {
	d.rewriteMutex.Lock()
	defer d.rewriteMutex.Unlock()
	captured := d.capture()
	var remaining []departure
	isListed := map[[2]uint64]bool{}
	for _, listed := range slices.Backward(captured) {
		if key := [2]uint64{listed.tenantID, listed.hostID}; !isListed[key] && !isSettled(listed.hostID, listed.index) {
			remaining = append(remaining, listed)
			isListed[key] = true
		}
	}
	slices.Reverse(remaining)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.list = append(remaining, d.list[len(captured):]...)
}

// replace installs a copy of departures, with their indexes lowered to maxIndex.
func (d *Departures) replace(departures []departure, maxIndex uint64) {
	departures = slices.Clone(departures)
	for i := range departures {
		departures[i].index = min(departures[i].index, maxIndex)
	}
	d.rewriteMutex.Lock()
	defer d.rewriteMutex.Unlock()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.list = departures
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
		departures = append(departures, departure{message.GetTenantId(), message.GetHostId(), message.GetIndex()})
	}
	return departures
}
