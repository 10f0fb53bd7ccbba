package wire

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"fathom.example/fathom/internal/base/processors"
)

const (
	// maxPendingHandshakes bounds the memory of unauthenticated connections; others wait in the listen backlog.
	maxPendingHandshakes = 1024
	// clientHelloGracePeriod is how long a connection without a ClientHello is safe from eviction.
	clientHelloGracePeriod = 500 * time.Millisecond
)

// handshakeLimiter keeps a fleet that reconnects from overloading a listener's process (journal/decisions/reconnect-storm.md).
// It bounds the pending handshakes, and lets them compute on only half the processors. At the limit it evicts the
// oldest connection that has sent no ClientHello, or whose source is stalled. It evicts no other, because that would
// discard finished TLS work.
type handshakeLimiter struct {
	slots chan struct{}
	// processors holds a token for each handshake that is not waiting for its peer.
	processors chan struct{}
	// evictions is unbuffered. Each evictable handshake waits to receive from it.
	evictions chan struct{}
	sources   handshakeSources
}

func newHandshakeLimiter() *handshakeLimiter {
	return &handshakeLimiter{
		slots:      make(chan struct{}, maxPendingHandshakes),
		processors: make(chan struct{}, max(1, processors.MaxCount/2)),
		evictions:  make(chan struct{}),
	}
}

// acquireSlot also waits for its turn at a processor, so that surplus connections stay in the listen backlog.
func (l *handshakeLimiter) acquireSlot() {
	l.processors <- struct{}{}
	<-l.processors
	select {
	case l.slots <- struct{}{}:
		return
	default:
	}
	select {
	case l.slots <- struct{}{}:
	case l.evictions <- struct{}{}:
		l.slots <- struct{}{}
	}
}

func (l *handshakeLimiter) releaseSlot() { <-l.slots }

type preventEvictionKey struct{}

// startHandshake returns a context for the handshake, which an eviction cancels. finish releases the handshake's slot.
func (l *handshakeLimiter) startHandshake(
	ctx context.Context, remote net.Addr,
) (handshakeContext context.Context, finish func(isComplete bool)) {
	source := l.sources.addHandshake(remote)
	ctx, cancel := context.WithCancel(ctx)
	evictable, preventEviction := context.WithCancel(ctx)
	timer := time.AfterFunc(clientHelloGracePeriod, func() {
		if evictable.Err() == nil {
			select {
			case <-l.evictions:
				cancel()
			case <-evictable.Done():
			}
		}
		for ctx.Err() == nil {
			var evictions chan struct{}
			if l.sources.isStalled(source) {
				evictions = l.evictions
			}
			select {
			case <-evictions:
				cancel()
			case <-ctx.Done():
			case <-time.After(clientHelloGracePeriod):
			}
		}
	})
	return context.WithValue(ctx, preventEvictionKey{}, preventEviction), func(isComplete bool) {
		l.sources.removeHandshake(source, isComplete)
		timer.Stop()
		cancel()
		l.releaseSlot()
	}
}

// recordClientHello exempts the handshake from eviction.
func recordClientHello(hello *tls.ClientHelloInfo) {
	if preventEviction, ok := hello.Context().Value(preventEvictionKey{}).(context.CancelFunc); ok {
		preventEviction()
	}
}

// limitedSocket holds a processor from each read of its handshake until the next read, write or finishHandshake.
type limitedSocket struct {
	net.Conn
	// processors is nil after the handshake.
	processors     chan struct{}
	holdsProcessor bool
}

func (s *limitedSocket) releaseProcessor() {
	if s.holdsProcessor {
		s.holdsProcessor = false
		<-s.processors
	}
}

func (s *limitedSocket) finishHandshake() {
	s.releaseProcessor()
	s.processors = nil
}

func (s *limitedSocket) Read(buffer []byte) (int, error) {
	s.releaseProcessor()
	count, err := s.Conn.Read(buffer)
	if s.processors != nil && err == nil {
		s.processors <- struct{}{}
		s.holdsProcessor = true
	}
	return count, err
}

func (s *limitedSocket) Write(data []byte) (int, error) {
	s.releaseProcessor()
	return s.Conn.Write(data)
}
