package feed

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/wire"
)

func TestSwitchDecision(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, c := range []struct {
			name                                 string
			currentStalenessMs, offerStalenessMs uint64
			silence, offerAge                    time.Duration
			expected                             bool
		}{
			{"stale source, fresh offer", 1000, 50, 0, 0, true},
			{"silent source during an election", 50, 450, 400 * time.Millisecond, 0, true},
			{"equally stale when the offer was made", 5000, 4750, 0, 250 * time.Millisecond, false},
			{"silent source, much staler offer", 50, 60000, 400 * time.Millisecond, 0, false},
		} {
			conn := &wire.Conn{Peer: auth.Identity{Role: auth.RoleController}}
			subscriber := &Subscriber{current: &subscription{conn: conn}}
			subscriber.current.lastHeartbeat.Store(&feedv1.Heartbeat{StalenessMs: c.currentStalenessMs})
			subscriber.current.readStartedAt.Store(new(time.Now().Add(-c.silence)))
			candidate := &subscription{conn: conn, offer: &feedv1.Heartbeat{StalenessMs: c.offerStalenessMs}, offeredAt: time.Now().Add(-c.offerAge)}
			assert.Equal(t, c.expected, subscriber.isImprovement(candidate), c.name)
		}
	})
}
