package agent

import (
	"context"
	"runtime"
	"sync"
	"time"
)

const (
	handshakeSlotsPerProcessor = 16
	// maxHandshakeSlotDuration keeps handshakes with an unresponsive frontend from blocking the others.
	maxHandshakeSlotDuration = 50 * time.Millisecond
)

// handshakeLimiter paces the dials and TLS handshakes of a Runtime. Without it, thousands of hosts that reconnect at
// once would overflow their machine's transmit queue, and all exceed their handshake timeout together.
type handshakeLimiter chan struct{}

func newHandshakeLimiter() handshakeLimiter {
	return make(handshakeLimiter, handshakeSlotsPerProcessor*min(runtime.GOMAXPROCS(0), maxDefaultPollerCount))
}

// acquire waits for a slot or for the end of ctx, and returns the function that releases the slot.
func (slots handshakeLimiter) acquire(ctx context.Context) (release func()) {
	select {
	case slots <- struct{}{}:
	case <-ctx.Done():
		return func() {}
	}
	free := sync.OnceFunc(func() { <-slots })
	timer := time.AfterFunc(maxHandshakeSlotDuration, free)
	return func() {
		timer.Stop()
		free()
	}
}
