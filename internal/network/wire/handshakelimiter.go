package wire

import (
	"context"
	"crypto/tls"
	"time"
)

const (
	// maxPendingHandshakes bounds the memory of unauthenticated connections; others wait in the listen backlog.
	maxPendingHandshakes = 1024
	// clientHelloGracePeriod is how long a connection without a ClientHello is safe from eviction.
	clientHelloGracePeriod = 500 * time.Millisecond
)

// handshakeLimiter bounds a listener's pending handshakes. At the limit it evicts the oldest connection that has sent
// no ClientHello. It evicts no other, because in a reconnect storm that would discard finished TLS work.
type handshakeLimiter struct {
	slots chan struct{}
	// evictions is unbuffered. Each evictable handshake waits to receive from it.
	evictions chan struct{}
}

func newHandshakeLimiter() *handshakeLimiter {
	return &handshakeLimiter{slots: make(chan struct{}, maxPendingHandshakes), evictions: make(chan struct{})}
}

func (l *handshakeLimiter) acquireSlot() {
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
func (l *handshakeLimiter) startHandshake(ctx context.Context) (handshakeContext context.Context, finish func()) {
	ctx, cancel := context.WithCancel(ctx)
	evictable, preventEviction := context.WithCancel(ctx)
	timer := time.AfterFunc(clientHelloGracePeriod, func() {
		if evictable.Err() != nil {
			return
		}
		select {
		case <-l.evictions:
			cancel()
		case <-evictable.Done():
		}
	})
	return context.WithValue(ctx, preventEvictionKey{}, preventEviction), func() {
		timer.Stop()
		cancel()
		l.releaseSlot()
	}
}

// recordClientHello is a tls.Config.GetConfigForClient that exempts the handshake from eviction.
func recordClientHello(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if preventEviction, ok := hello.Context().Value(preventEvictionKey{}).(context.CancelFunc); ok {
		preventEviction()
	}
	return nil, nil
}
