package host

import (
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/session/sessionfailure"
)

// IsOverloadSuspected reports whether the host's past sessions and attempts would delay its next handshake.
func (h *Host) IsOverloadSuspected() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.running.Load().session.search.overloadPenalty > 0
}

// HasHints reports whether the host has subscribed to the hints of a standby frontend.
func (h *Host) HasHints() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.running.Load().session.hasHints()
}

// GetProbeTimeout returns how long the host would wait for the answer to a probe of its frontend.
func (h *Host) GetProbeTimeout() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.running.Load().session.getProbeTimeout()
}

// CheckStandby starts the periodic check of the standby connection now.
func (h *Host) CheckStandby() { h.running.Load().session.startStandbyMaintenance() }

// HasStandby reports whether the host has an idle standby connection.
func (h *Host) HasStandby() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.running.Load().session.standby.conn != nil
}

// PlanDialAfterSilence returns the addresses that the host would dial together if its frontend were silent, after it has used its
// standby connection in vain standbyCount times and has failed with failureCount dials.
func (h *Host) PlanDialAfterSilence(standbyCount, failureCount int) []string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	s := h.running.Load().session
	health, search := s.health, s.search
	defer func() { s.health, s.search = health, search }()
	s.health.probedAt, s.search.failureCount = 1, failureCount
	var plan attempt
	s.planAttempt(&plan, standbyCount, time.Time{})
	s.planHedges(&plan)
	return append([]string{plan.address}, plan.hedgeAddresses...)
}

// ListDialsAfterSilence returns the addresses that the host would dial in turn if it left its frontend for silence, and the
// next refusalCount frontends refused its Hello.
func (h *Host) ListDialsAfterSilence(refusalCount int) (addresses []string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	s := h.running.Load().session
	current, search := s.current, s.search
	defer func() { s.current, s.search = current, search }()
	s.current = nil
	s.search.recordSessionEnd(sessionEnd{conn: &connection{address: current.address, hasSlice: true, leaveReason: reasonSilent}})
	refusal := sessionfailure.RefusalError{Refusal: &sessionv1.Refusal{Reason: sessionv1.Refusal_REASON_UNAVAILABLE}}
	for range refusalCount {
		var plan attempt
		s.planAttempt(&plan, 0, time.Time{})
		addresses = append(addresses, plan.address)
		s.search.recordSessionEnd(sessionEnd{conn: &connection{address: plan.address}, err: refusal})
	}
	return addresses
}

// GetOwnRoundTrip returns the host's round trip to its fastest gateway, or 0.
func (h *Host) GetOwnRoundTrip() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.running.Load().machine.GetOwnRoundTrip()
}
