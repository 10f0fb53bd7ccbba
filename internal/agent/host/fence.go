package host

import (
	"errors"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/network/wire"
	"fathom.example/fathom/internal/session/sessionfailure"
)

// findFencedRefusal returns the refusal with REASON_FENCED in err, or nil.
func findFencedRefusal(err error) *sessionv1.Refusal {
	refusal, _ := errors.AsType[sessionfailure.RefusalError](err)
	if refusal.GetReason() != sessionv1.Refusal_REASON_FENCED {
		return nil
	}
	return refusal.Refusal
}

// stopForwardingIfFenced removes all ports and ends the session if err, from any connection, says that the host is fenced.
func (s *session) stopForwardingIfFenced(err error) {
	refusal := findFencedRefusal(err)
	if refusal == nil {
		return
	}
	s.updateMutex.Lock()
	defer s.updateMutex.Unlock()
	step := s.instance.beginStep() // It is not nil: an instance stops after its session.
	isFenced := step.machine.ApplyFence(step.now, refusal, step)
	if isFenced && s.current != nil {
		s.current.Close()
	}
	step.end()
	if isFenced {
		s.instance.publishPorts(nil)
	}
}

// confirmFence answers refusal if that asks for it, and the host has saved the effect of an earlier one.
func (s *session) confirmFence(conn *wire.Conn, refusal *sessionv1.Refusal) {
	var message sessionv1.HostMessage
	s.withLock(func() { message.FenceConfirmation = s.instance.machine.GetFenceConfirmation(refusal) })
	if message.FenceConfirmation != nil {
		_ = conn.WriteMessage(&message) // The next attempt repeats a confirmation that is lost.
	}
}
