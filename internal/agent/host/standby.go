package host

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/base/backoff"
	"fathom.example/fathom/internal/session/sessionfailure"
	"fathom.example/fathom/internal/session/sessionorder"
)

const (
	// standbyCheckInterval is the longest time between two probes of an unused standby connection.
	standbyCheckInterval = time.Minute
	// standbyCheckTimeout outlasts any queue of the host's link, because a new connection would cost more than the wait.
	standbyCheckTimeout = 20 * time.Second
	// standbyTimeout is how long a host that needs its standby connection waits for it, before it dials instead.
	standbyTimeout = time.Second
	// outageStandbyTimeout replaces it if that standby has just sent a hint.
	outageStandbyTimeout = 4 * time.Second
	// A host's first standby connection yields to the hosts without a session for handshakeQueueFactor times the duration of
	// its own handshake, which shows how many are waiting.
	handshakeQueueFactor = 4
	// maxStandbyDelay bounds the backoff of a host whose standby connections fail or are refused.
	maxStandbyDelay = 10 * time.Minute
)

// standbyState is the host's greeted connection to a second frontend, which makes a failover cost no handshake. Nobody
// reads it between probes. host.mutex guards the state. journal/decisions/frontend-failover.md compares it with the alternatives.
type standbyState struct {
	// conn is nil while there is none, and while a goroutine uses it.
	conn *connection
	// timer is nil before the first session, and starts maintainStandby.
	timer         *time.Timer
	isMaintaining bool
	failureCount  int
	// failedHashes is sessiontick.Header.SuspectedGateways of the last tick.
	failedHashes []uint64
	// followsRedirect is true from a redirect until the next check has been scheduled.
	followsRedirect bool
}

// hasFailed reports whether the last tick named the frontend at address as failed. It requires host.mutex.
func (s *session) hasFailed(address string) bool {
	return len(s.standby.failedHashes) > 0 && slices.Contains(s.standby.failedHashes, sessionorder.HashAddress(address))
}

// recordFailedFrontends gives up a standby connection whose frontend has failed, unless no other could replace it. It
// requires host.mutex.
func (s *session) recordFailedFrontends(hashes []uint64) {
	s.standby.failedHashes = append(s.standby.failedHashes[:0], hashes...)
	if s.standby.conn == nil || !s.hasFailed(s.standby.conn.address) {
		return
	}
	if preferred := s.orderFrontends()[0]; preferred != s.current.address && !s.hasFailed(preferred) {
		conn := s.takeStandby()
		s.goroutines.Go(func() { conn.Close() })
		s.scheduleStandby()
	}
}

func (s *session) getStandbyDelay() time.Duration {
	return time.Duration(s.instance.machine.Settings().GetStandbyDelayMs()) * time.Millisecond
}

// scheduleStandby has the standby connection checked, or replaced, once a session's settings ask for one. The delay lets hosts
// without a session go first. It is longer after a failover, which also bounds how often a host can move at once.
// host.mutex must be held.
func (s *session) scheduleStandby() {
	delay := s.getStandbyDelay()
	switch {
	case s.ctx.Err() != nil || s.instance.host.config.SkipsStandby || delay == 0:
	case s.standby.timer == nil:
		s.standby.timer = time.AfterFunc(s.drawFirstStandbyDelay(), s.startStandbyMaintenance)
	case s.hasOutdatedSubscription():
		s.standby.followsRedirect = false
		s.standby.timer.Reset(0)
	case s.standby.followsRedirect: // Frontends pace their redirects, and so these handshakes too.
		s.standby.failureCount, s.standby.followsRedirect = 0, false
		s.standby.timer.Reset(delay/4 + rand.N(delay/4+1))
	default:
		s.standby.failureCount = 0
		s.standby.timer.Reset(2*delay + rand.N(2*delay))
	}
}

// drawFirstStandbyDelay requires host.mutex, and settings that ask for a standby connection.
func (s *session) drawFirstStandbyDelay() time.Duration {
	yieldTime := s.getStandbyDelay()
	if s.current != nil {
		yieldTime = min(yieldTime, handshakeQueueFactor*s.current.handshakeTime)
	}
	return yieldTime + rand.N(s.getStandbyDelay())
}

// hasOutdatedSubscription reports whether the host has moved and keeps its standby, which would not report the failure of the
// new frontend until it is probed. host.mutex must be held.
func (s *session) hasOutdatedSubscription() bool {
	conn := s.standby.conn
	if conn == nil || s.current == nil || conn.primaryAddress == "" || conn.primaryAddress == s.current.address {
		return false
	}
	preferredAddress := s.orderFrontends()[0]
	return s.isIndependent(conn.address, preferredAddress) && !s.isMoreDegraded(conn.address, preferredAddress)
}

func (s *session) startStandbyMaintenance() {
	s.withLock(func() {
		if s.ctx.Err() != nil || s.standby.isMaintaining || s.current == nil || s.getStandbyDelay() == 0 {
			return
		}
		candidates := s.orderFrontends()
		if s.instance.machine.IsLinkSilent() {
			s.standby.timer.Reset(standbyCheckTimeout/4 + rand.N(standbyCheckTimeout))
			return
		}
		if len(candidates) < 2 {
			s.standby.timer.Reset(standbyCheckInterval)
			return
		}
		s.standby.isMaintaining = true
		address := candidates[s.standby.failureCount%(len(candidates)-1)]
		conn := s.takeStandby()
		if conn != nil && (!s.isIndependent(conn.address, address) || s.isMoreDegraded(conn.address, address)) {
			conn.Close()
			conn = nil
		}
		primaryAddress := s.current.address
		s.goroutines.Go(func() { s.maintainStandby(conn, address, primaryAddress) })
	})
}

// isIndependent reports whether the frontend at address fails as independently of the current one as that at
// preferredAddress does. host.mutex must be held.
func (s *session) isIndependent(address, preferredAddress string) bool {
	zoneByAddress := s.listFrontendZones()
	currentZone := zoneByAddress[s.current.address]
	return address != s.current.address &&
		(zoneByAddress[address] != currentZone || zoneByAddress[preferredAddress] == currentZone)
}

// isMoreDegraded requires host.mutex.
func (s *session) isMoreDegraded(address, preferredAddress string) bool {
	degraded := s.listDegradedFrontends()
	return slices.Contains(degraded, address) && !slices.Contains(degraded, preferredAddress)
}

// maintainStandby probes conn, or a new connection to address if that is nil, and keeps it if it answers.
func (s *session) maintainStandby(conn *connection, address, primaryAddress string) {
	var err error
	if conn == nil {
		conn, err = s.connect(s.ctx, address, handshakeTimeouts.Max)
	}
	if err == nil {
		conn.primaryAddress = primaryAddress
		err = probeStandby(s.ctx, conn, standbyCheckTimeout)
	}
	s.stopForwardingIfFenced(err)
	s.withLock(func() {
		state := &s.standby
		state.isMaintaining = false
		delay := standbyCheckInterval
		switch {
		case s.ctx.Err() != nil:
			if err == nil {
				conn.Close()
			}
			return
		case err == nil:
			if state.conn != nil {
				state.conn.Close() // A search has left it meanwhile.
			}
			state.conn = conn
			s.instance.machine.SetHintKey(conn.tickKey)
		default:
			state.failureCount++
			delay = backoff.Exponential{Min: s.getStandbyDelay(), Max: maxStandbyDelay}.GetDelay(state.failureCount)
		}
		state.timer.Reset(delay/2 + rand.N(delay/2+1))
	})
}

// takeStandby returns the standby connection, or nil. host.mutex must be held.
func (s *session) takeStandby() *connection {
	conn := s.standby.conn
	s.standby.conn = nil
	return conn
}

// probeStandby has the frontend repeat its Greeting on a connection without a session. It closes conn after an error.
func probeStandby(ctx context.Context, conn *connection, timeout time.Duration) (err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	stopTimeout := context.AfterFunc(ctx, func() { conn.Close() })
	startedAt := time.Now()
	var message sessionv1.FrontendMessage
	probe := &sessionv1.HostMessage{IsProbe: true, PrimaryAddress: conn.primaryAddress}
	err = errors.Join(conn.WriteMessage(probe), conn.ReadMessage(&message))
	switch {
	case !stopTimeout():
		return ctx.Err()
	case err != nil:
	case message.Greeting == nil:
		err = sessionfailure.RefusalError{Refusal: cmp.Or(message.Refusal, &sessionv1.Refusal{Detail: "no standby connection"})}
	default:
		conn.greetingStaleness = time.Duration(message.Greeting.StalenessMs) * time.Millisecond
		conn.answerTime = time.Since(startedAt)
		return nil
	}
	conn.Close()
	return err
}
