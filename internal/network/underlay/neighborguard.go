package underlay

import (
	"errors"
	"maps"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// datagramOverheadBytes is about what the kernel charges a socket for a datagram beyond its length.
	datagramOverheadBytes = 1024
	// The send queue is measured each time that 1/sendQueueCheckCount of its limit has been sent.
	sendQueueCheckCount = 32
	// guardDuration outlasts the kernel's 3 s of attempts to resolve an address.
	guardDuration = 5 * time.Second
	// neighborCacheLifetime bounds the time for which a state is used without asking the kernel.
	neighborCacheLifetime = 100 * time.Millisecond
	// resolutionTimeout is the time after which an unresolved neighbor is taken for a dead one.
	resolutionTimeout = 2 * neighborCacheLifetime
)

// NeighborGuard keeps hosts on the link that do not answer ARP or neighbor discovery from filling a Socket's send
// queue. The kernel charges their datagrams to the sending socket for seconds, and a full socket sends to nobody.
// While that queue is filling, the guard sends those datagrams from other sockets, and so from other source ports.
// It is not safe for concurrent use, except for CountDrops.
type NeighborGuard struct {
	socket    *Socket
	neighbors *neighborTable
	// retrying gets the datagrams that start a new resolution. Those that wait for one use starting, and resolving after
	// resolutionTimeout. They are separate so that dead hosts keep only resolving full.
	starting, retrying, resolving *Socket

	queueLimitBytes int
	uncheckedBytes  int
	activeUntil     time.Time
	// isResolving caches, until cacheExpiresAt, whether the kernel is resolving an address.
	isResolving       map[netip.Addr]bool
	cacheExpiresAt    time.Time
	unresolvedPeriods map[netip.Addr]unresolvedPeriod
}

// unresolvedPeriod is the time from the first to the last datagram that found a neighbor unresolved.
type unresolvedPeriod struct {
	start, end time.Time
}

// NewNeighborGuard returns a guard for the interface that has the address of socket.
func NewNeighborGuard(socket *Socket) (*NeighborGuard, error) {
	guard := &NeighborGuard{socket: socket, isResolving: map[netip.Addr]bool{}, unresolvedPeriods: map[netip.Addr]unresolvedPeriod{}}
	anyPort := netip.AddrPortFrom(socket.Address().Addr(), 0)
	var errs [5]error
	guard.queueLimitBytes, errs[0] = unix.GetsockoptInt(socket.fd, unix.SOL_SOCKET, unix.SO_SNDBUF)
	guard.neighbors, errs[1] = openNeighborTable(anyPort.Addr())
	guard.retrying, errs[2] = Listen(anyPort, Options{})
	guard.resolving, errs[3] = Listen(anyPort, Options{})
	guard.starting, errs[4] = Listen(anyPort, Options{})
	if err := errors.Join(errs[:]...); err != nil {
		return nil, errors.Join(err, guard.Close())
	}
	return guard, nil
}

// Divert sends or drops datagram if destination is unresolved. If it returns false, the caller sends it as usual.
func (guard *NeighborGuard) Divert(now time.Time, destination netip.AddrPort, datagram []byte) bool {
	guard.uncheckedBytes += len(datagram) + datagramOverheadBytes
	if guard.uncheckedBytes*sendQueueCheckCount > guard.queueLimitBytes {
		guard.checkSendQueue(now)
	}
	if !now.Before(guard.activeUntil) {
		return false
	}
	socket := guard.selectSocket(now, destination.Addr())
	if socket == nil {
		return false
	}
	guard.activeUntil = now.Add(guardDuration)
	var address unix.Sockaddr = &unix.SockaddrInet6{Addr: destination.Addr().As16(), Port: int(destination.Port())}
	if destination.Addr().Is4() {
		address = &unix.SockaddrInet4{Addr: destination.Addr().As4(), Port: int(destination.Port())}
	}
	if err := unix.Sendto(socket.fd, datagram, 0, address); err != nil {
		socket.sendErrorCount.Add(1)
	}
	return true
}

func (guard *NeighborGuard) checkSendQueue(now time.Time) {
	guard.uncheckedBytes = 0
	if longestBytes, _ := guard.socket.measureSendQueues(); 8*longestBytes > guard.queueLimitBytes {
		guard.activeUntil = now.Add(guardDuration)
	}
}

// selectSocket returns nil for an address that is resolved or has no entry, as one behind a router.
func (guard *NeighborGuard) selectSocket(now time.Time, address netip.Addr) *Socket {
	if now.After(guard.cacheExpiresAt) {
		clear(guard.isResolving)
		maps.DeleteFunc(guard.unresolvedPeriods, func(_ netip.Addr, period unresolvedPeriod) bool {
			return now.Sub(period.end) > guardDuration
		})
		guard.cacheExpiresAt = now.Add(neighborCacheLifetime)
	}
	isResolving, isCached := guard.isResolving[address]
	if !isCached {
		// The first two states are not cached, because sending this datagram changes them.
		state := guard.neighbors.readState(address)
		if state == unix.NUD_NONE {
			return nil
		}
		if state == unix.NUD_FAILED {
			return guard.retrying
		}
		isResolving = state == unix.NUD_INCOMPLETE
		guard.isResolving[address] = isResolving
	}
	if isResolving {
		return guard.selectByAge(now, address)
	}
	return nil
}

// selectByAge returns the socket for an address that the kernel is resolving.
func (guard *NeighborGuard) selectByAge(now time.Time, address netip.Addr) *Socket {
	period, isKnown := guard.unresolvedPeriods[address]
	if !isKnown {
		period.start = now
	}
	period.end = now
	guard.unresolvedPeriods[address] = period
	if now.Sub(period.start) < resolutionTimeout {
		return guard.starting
	}
	return guard.resolving
}

// CountDrops returns the number of diverted datagrams that the kernel refused.
func (guard *NeighborGuard) CountDrops() uint64 {
	return guard.starting.sendErrorCount.Load() + guard.retrying.sendErrorCount.Load() + guard.resolving.sendErrorCount.Load()
}

// Close releases the guard's own sockets.
func (guard *NeighborGuard) Close() (err error) {
	if guard.neighbors != nil {
		err = guard.neighbors.socket.close()
	}
	for _, socket := range []*Socket{guard.starting, guard.retrying, guard.resolving} {
		if socket != nil {
			err = errors.Join(err, socket.Close())
		}
	}
	return err
}
