package host

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/network/underlay"
	"fathom.example/fathom/internal/network/wire"
	"fathom.example/fathom/internal/session/sessionfailure"
	"fathom.example/fathom/internal/session/sessiontick"
)

var sessionProtocol = wire.Protocol{Name: sessionv1.ProtocolName, MaxFrameSize: sessionv1.MaxFrameSize}

// connection is a connection to a frontend that has sent its Greeting.
type connection struct {
	*wire.Conn
	address string
	// tickKey is empty if the frontend sends no ticks.
	tickKey           []byte
	greetingStaleness time.Duration
	// handshakeTime is how long it took from the dial to the Greeting.
	handshakeTime time.Duration
	// answerTime is how long the last probe of a standby connection took, or 0.
	answerTime time.Duration
	sendsHints bool
	// primaryAddress is what the probes of a standby connection name, or "".
	primaryAddress string
	// startTime identifies the frontend's process, and is 0 if that sent none.
	startTime int64
	// hasSlice is true once the frontend has sent a sequenced update. The session's goroutine sets it under host.mutex.
	hasSlice bool
	// hasStandbySetting is true while the frontend's settings ask for a standby connection. It belongs to that goroutine.
	hasStandbySetting bool
	// diskError is what the frontend was last told. host.mutex guards it.
	diskError string
	// leaveReason is set if the host has closed the connection for a better one. host.mutex guards it.
	leaveReason searchReason
}

// WriteMessage waits for capacity in the underlay's device, which the hosts of a simulator share.
func (c *connection) WriteMessage(message *sessionv1.HostMessage) error {
	underlay.WaitForDevice(1)
	return c.Conn.WriteMessage(message)
}

// session keeps a host connected to one frontend. Its goroutine reads and applies updates; reports are written and
// other frontends are tried by goroutines that exist only while they have work.
type session struct {
	instance   *instance
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	// replacements passes the connection that a search found to the session's goroutine.
	replacements chan *connection

	// updateMutex is held from applying an update until the observer knows its ports, and while a report is taken
	// and observed. The observer thus sees a port before its version, and versions in order.
	updateMutex sync.Mutex

	// The remaining fields are guarded by host.mutex.
	// current is the connection from which updates are read; reportable is set to it once Hello is written.
	current, reportable *connection
	isWriting           bool
	// isAwaitingChange is true while the timer of awaitChange runs.
	isAwaitingChange bool
	health           connectionHealth
	watchdog         *time.Timer
	standby          standbyState
	search           searchState
	// startedAt is the time at which current was set.
	startedAt time.Time
	// lastError is the latest failure of a session or an attempt since the host last received a slice, or nil.
	lastError error
}

func newSession(i *instance) *session {
	s := &session{instance: i, replacements: make(chan *connection, 1)}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

func (s *session) start() {
	s.withLock(func() {
		s.watchdog = time.AfterFunc(defaultSilenceTimeout, s.checkSilence)
		s.startSearch()
	})
	s.goroutines.Go(s.run)
}

// stop closes the connection and returns when no goroutine of the session is left.
func (s *session) stop() {
	s.withLock(func() {
		s.cancel()
		s.watchdog.Stop()
		if s.standby.timer != nil {
			s.standby.timer.Stop()
		}
		if s.current != nil {
			s.current.Close()
		}
	})
	s.goroutines.Wait()
	if s.standby.conn != nil {
		s.standby.conn.Close()
	}
	select {
	case unused := <-s.replacements:
		unused.Close()
	default:
	}
}

func (s *session) withLock(action func()) {
	s.instance.host.mutex.Lock()
	defer s.instance.host.mutex.Unlock()
	action()
}

func (s *session) run() {
	host := s.instance.host
	for {
		select {
		case <-s.ctx.Done():
			return
		case next := <-s.replacements:
			err := s.serve(next)
			s.stopForwardingIfFenced(err)
			next.Close()
			s.recordFailure(next.address, err)
			var leaveReason searchReason
			s.withLock(func() {
				leaveReason = cmp.Or(next.leaveReason, reasonDisconnected)
				s.search.recordSessionEnd(sessionEnd{
					conn: next, duration: s.getSessionAge(), err: err, wasLagging: s.health.staleness >= s.getMaxStaleness(),
				})
				if next.leaveReason == reasonNone {
					s.lastError = fmt.Errorf("the session with frontend %s ended: %w", next.address, err)
				}
				s.current = nil
				s.reportable = nil
				s.startSearch()
			})
			if next.hasSlice && host.config.Observer.SessionLeft != nil {
				host.config.Observer.SessionLeft(reasonNames[leaveReason])
			}
			if next.hasSlice && host.config.Observer.SessionChanged != nil {
				host.config.Observer.SessionChanged("")
			}
		}
	}
}

// getSessionAge returns 0 without a current connection. It requires host.mutex.
func (s *session) getSessionAge() time.Duration {
	if s.current == nil {
		return 0
	}
	return time.Since(s.startedAt)
}

// recordFailure logs and counts the error that ended a session or prevented one.
func (s *session) recordFailure(frontend string, err error) {
	host := s.instance.host
	host.runtime.sessionFailures.Record(host.runtime.logger, err, "host_id", host.id, "frontend", frontend)
}

// serve runs the protocol on conn until it fails or is closed.
func (s *session) serve(conn *connection) error {
	if err := s.sendHello(conn); err != nil {
		return err
	}
	conn.RaiseReadLimit(sessionv1.MaxUpdateSize)
	var update sessionv1.Update
	for {
		// The common message is decoded into the arrays of the previous one.
		update = sessionv1.Update{Versions: update.Versions[:0], Indexes: update.Indexes[:0]}
		message := sessionv1.FrontendMessage{Update: &update}
		if err := conn.ReadMessage(&message); err != nil {
			return err
		}
		if message.Refusal != nil {
			return sessionfailure.RefusalError{Refusal: message.Refusal}
		}
		if message.IsProbeAnswer {
			s.withLock(func() { s.recordProbeAnswer(s.instance.host.runtime.getTime()) })
			continue
		}
		if err := s.applyUpdate(&update); err != nil {
			return fmt.Errorf("%w: %w", sessionfailure.ErrProtocol, err)
		}
		if delay := update.Settings.GetStandbyDelayMs(); update.Settings != nil && (delay != 0) != conn.hasStandbySetting {
			conn.hasStandbySetting = delay != 0
			s.withLock(s.scheduleStandby)
		}
		if !conn.hasSlice && update.Sequence != 0 {
			s.withLock(func() {
				conn.hasSlice = true
				s.lastError = nil
				s.search.resetBackoff()
			})
			if observe := s.instance.host.config.Observer.SessionChanged; observe != nil {
				observe(conn.address)
			}
		}
	}
}

func (s *session) sendHello(conn *connection) error {
	var hello *sessionv1.Hello
	s.updateMutex.Lock()
	s.withLock(func() {
		s.search.isRunning = false
		if s.ctx.Err() == nil {
			s.current = conn
			s.startedAt = time.Now()
			s.health = connectionHealth{lastFrameAt: s.instance.host.runtime.getTime()}
			s.watchdog.Reset(s.getSilenceTimeout())
			hello = s.instance.machine.StartSession(conn.tickKey)
			hello.RackKey = s.instance.host.rackKey
			hello.AcceptsHints = true
		}
	})
	s.observeVersions(hello.GetReport().GetVersions(), nil)
	s.updateMutex.Unlock()
	if hello == nil {
		return s.ctx.Err()
	}
	if err := conn.WriteMessage(&sessionv1.HostMessage{Hello: hello}); err != nil {
		return err
	}
	s.withLock(func() {
		s.reportable = conn
		s.scheduleReport()
	})
	return nil
}

func (s *session) applyUpdate(update *sessionv1.Update) error {
	decodedPorts, err := core.DecodePorts(update)
	if err != nil {
		return err
	}
	s.updateMutex.Lock()
	defer s.updateMutex.Unlock()
	if update.Sequence != 0 {
		s.instance.drainSocket()
	}
	step := s.instance.beginStep() // It is not nil: an instance stops after its session.
	havePortsChanged, err := step.machine.ApplyDecodedUpdate(step.now, update, decodedPorts, step)
	s.recordFrame(step.now, update)
	if tick := step.machine.ApplyEarlyTick(step.now, step); tick != nil {
		s.recordAppliedTick(step.now, tick)
	}
	var ports []*core.Port
	if havePortsChanged {
		ports = step.machine.ListPorts()
	}
	step.end()
	if havePortsChanged {
		s.instance.publishPorts(ports)
	}
	return err
}

func isSessionDatagram(data []byte) bool {
	_, isValid := sessiontick.GetKind(data)
	return isValid
}

// The directions of a session datagram.
const (
	inbound  = true
	outbound = false
)

func (s *session) allowDatagram(isInbound bool) bool {
	allow := s.instance.host.config.AllowSessionDatagram
	return allow == nil || allow(isInbound)
}

// receiveDatagram applies a datagram of package sessiontick from the underlay socket. The packets that were queued before it
// have been processed, so the socket needs no draining.
func (s *session) receiveDatagram(step *step, datagram *packet.Datagram) {
	if !s.allowDatagram(inbound) {
		return
	}
	if kind, _ := sessiontick.GetKind(datagram.Data); kind == sessiontick.KindHint {
		s.receiveHint(step, datagram)
	} else if s.current != nil && step.machine.ReceiveSessionDatagram(step.now, *datagram, &step.tick, step) {
		s.recordAppliedTick(step.now, &step.tick)
	}
}
