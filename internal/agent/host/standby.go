package host

import (
	"math/rand/v2"
	"time"

	"fathom.example/fathom/internal/base/notify"
)

// openStandby connects to the host's next frontend in advance, so that a failover needs no handshake.
func (s *session) openStandby() {
	if notify.Sleep(s.ctx, time.Second+rand.N(2*time.Second)) != nil {
		return
	}
	plan := &attempt{handshakeTimeout: handshakeTimeouts.Min}
	s.withLock(func() { plan.address = s.orderFrontends()[0] })
	conn, err := s.connect(s.ctx, plan)
	if err != nil {
		return
	}
	if previous := s.standby.Swap(conn); previous != nil {
		previous.Close()
	}
}

// takeStandby returns the standby connection if it leads to address.
func (s *session) takeStandby(address string) *connection {
	conn := s.standby.Load()
	if conn == nil || conn.address != address || !s.standby.CompareAndSwap(conn, nil) {
		return nil
	}
	return conn
}
