package host

import (
	"slices"
	"sync"
	"time"

	"fathom.example/fathom/internal/network/underlay"
)

// sharedNeighborGuard is the underlay.NeighborGuard of a real host, whose steps send concurrently.
// A nil *sharedNeighborGuard diverts nothing, which saves a simulated host four sockets.
type sharedNeighborGuard struct {
	mutex sync.Mutex
	guard *underlay.NeighborGuard
}

// divertDatagrams sends or drops those to unresolved neighbors, and returns the others. It modifies datagrams.
func (g *sharedNeighborGuard) divertDatagrams(datagrams []outgoingDatagram) []outgoingDatagram {
	if g == nil {
		return datagrams
	}
	now := time.Now()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.DeleteFunc(datagrams, func(datagram outgoingDatagram) bool {
		return g.guard.Divert(now, datagram.destination, datagram.data)
	})
}

func (g *sharedNeighborGuard) countDrops() uint64 {
	if g == nil {
		return 0
	}
	return g.guard.CountDrops()
}

func (g *sharedNeighborGuard) close() error {
	if g == nil {
		return nil
	}
	return g.guard.Close()
}
