package wire

import (
	"net"
	"net/netip"
	"sync"
	"time"
)

// A source is stalled if it has completed none of its pending handshakes for sourceStallTimeout, or for half of that if
// it has minStalledHandshakes. A machine whose many hosts reconnect together keeps completing them.
const (
	minStalledHandshakes = maxPendingHandshakes / 16
	sourceStallTimeout   = 2 * time.Second
)

// handshakeSources tracks the IP addresses that have pending handshakes. The zero value is ready for concurrent use.
type handshakeSources struct {
	mutex     sync.Mutex
	byAddress map[netip.Addr]*handshakeSource
}

type handshakeSource struct {
	address      netip.Addr
	pendingCount int
	// progressTime is that of the last completed handshake, or at which pendingCount became positive.
	progressTime time.Time
}

func (s *handshakeSources) addHandshake(remote net.Addr) *handshakeSource {
	tcpAddress, _ := remote.(*net.TCPAddr)
	address := tcpAddress.AddrPort().Addr()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byAddress == nil {
		s.byAddress = map[netip.Addr]*handshakeSource{}
	}
	if s.byAddress[address] == nil {
		s.byAddress[address] = &handshakeSource{address: address, progressTime: time.Now()}
	}
	s.byAddress[address].pendingCount++
	return s.byAddress[address]
}

func (s *handshakeSources) removeHandshake(source *handshakeSource, isComplete bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	source.pendingCount--
	if source.pendingCount == 0 {
		delete(s.byAddress, source.address)
	} else if isComplete {
		source.progressTime = time.Now()
	}
}

func (s *handshakeSources) isStalled(source *handshakeSource) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	timeout := sourceStallTimeout
	if source.pendingCount >= minStalledHandshakes {
		timeout /= 2
	}
	return source.address.IsValid() && time.Since(source.progressTime) >= timeout
}
