package underlay

import (
	"net/netip"
	"sync/atomic"
	"time"
)

// refusalLifetime is the time after which segmentation is tried again, because routes and devices change.
const refusalLifetime = time.Minute

// refusalTable records for which messages the kernel has refused segmentation. That depends on the route, and so on the
// destination, and on the segment length. Destinations with the same hash share an element, which costs them only the
// offload, and lets a table of fixed size cover any number of them. A nil table is empty. It is safe for concurrent use.
type refusalTable struct {
	createdAt time.Time
	// An element of refusals is 0, or has its expiry in seconds since createdAt above the shortest refused segment length.
	refusals [1 << groupTableBits]atomic.Uint64
}

const segmentLengthBits = 16

// recordRefusal allocates the socket's table at its first refusal, so that other sockets need no memory for it.
func (socket *Socket) recordRefusal(destination netip.AddrPort, segmentLength int) {
	if socket.refusals.Load() == nil {
		socket.refusals.CompareAndSwap(nil, &refusalTable{createdAt: time.Now()})
	}
	table := socket.refusals.Load()
	expiry := (time.Since(table.createdAt) + refusalLifetime) / time.Second
	table.refusals[hashDestination(destination)].Store(uint64(expiry)<<segmentLengthBits | uint64(segmentLength))
}

func (table *refusalTable) isRefused(destination netip.AddrPort, segmentLength int) bool {
	if table == nil {
		return false
	}
	refusal := table.refusals[hashDestination(destination)].Load()
	return refusal != 0 && segmentLength >= int(uint16(refusal)) &&
		time.Since(table.createdAt) < time.Duration(refusal>>segmentLengthBits)*time.Second
}
