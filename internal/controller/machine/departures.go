package machine

import (
	"maps"
	"slices"
	"sync"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
)

// Departures lists the hosts that lost a port and may not know it yet, which a
// wait for a version must still count. Each controller prunes its own list; it
// never affects the result of a command. It is safe for concurrent use.
type Departures struct {
	mutex sync.Mutex
	// indexes holds the log index of the latest departure, by tenant ID and host ID.
	indexes map[uint64]map[uint64]uint64
}

func (d *Departures) add(tenantID, hostID, index uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.indexes == nil {
		d.indexes = map[uint64]map[uint64]uint64{}
	}
	if d.indexes[tenantID] == nil {
		d.indexes[tenantID] = map[uint64]uint64{}
	}
	d.indexes[tenantID][hostID] = index
}

// ListHosts returns the hosts that a port of the tenant has left.
func (d *Departures) ListHosts(tenantID uint64) []uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Collect(maps.Keys(d.indexes[tenantID]))
}

// Prune forgets the departures for which isSettled returns true. It blocks the
// state machine for one tenant's departures at a time.
func (d *Departures) Prune(isSettled func(hostID, index uint64) bool) {
	d.mutex.Lock()
	tenantIDs := slices.Collect(maps.Keys(d.indexes))
	d.mutex.Unlock()
	for _, tenantID := range tenantIDs {
		d.mutex.Lock()
		if maps.DeleteFunc(d.indexes[tenantID], isSettled); len(d.indexes[tenantID]) == 0 {
			delete(d.indexes, tenantID)
		}
		d.mutex.Unlock()
	}
}

// IsEmpty reports whether there is nothing to prune.
func (d *Departures) IsEmpty() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.indexes) == 0
}

func (d *Departures) capture() []*commandv1.Departure {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var departures []*commandv1.Departure
	for tenantID, indexes := range d.indexes {
		for hostID, index := range indexes {
			departures = append(departures, &commandv1.Departure{TenantId: tenantID, HostId: hostID, Index: index})
		}
	}
	return departures
}

// replace installs departures, with their indexes lowered to maxIndex.
func (d *Departures) replace(departures []*commandv1.Departure, maxIndex uint64) {
	var loaded Departures
	for _, departure := range departures {
		loaded.add(departure.GetTenantId(), departure.GetHostId(), min(departure.GetIndex(), maxIndex))
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.indexes = loaded.indexes
}
